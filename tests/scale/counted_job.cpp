#include "counted_job.hpp"

#include "common/format/layout.hpp"
#include "common/protocol/check.hpp"
#include "rank/uplink/uplink.hpp"

namespace tp::testing {
namespace {

constexpr Extent kCountedBlock{1, 2, 8};

Seeds seeds_of(const CountedPool& pool, sim::Process& process) {
  return {pool.seeds(), [&pool, &process](const std::function<void(std::vector<Address>)>& reply) {
            process.post([&pool, reply] { reply(pool.seeds()); });
          }};
}

}  // namespace

struct CountedJob::Machine {
  Machine(CountedPool& pool, const std::string& name, const std::string& user)
      : site{name},
        process(pool.scheduler, site),
        to_ranks(pool.fabric, process, {}, sim::Endpoint::Reach::kLocal),
        to_pool(pool.fabric, process, {user}),
        seeds(seeds_of(pool, process)),
        uplink(process, to_ranks, to_pool, seeds) {
    pool.fabric.listen(site.name, to_ranks);
  }

  sim::Site site;
  sim::Process process;
  sim::Endpoint to_ranks;
  sim::Endpoint to_pool;
  Seeds seeds;
  Uplink uplink;
};

struct CountedJob::Rank {
  Rank(CountedPool& pool, Machine& machine, uint32_t its_number, const std::string& user)
      : number(its_number),
        process(machine.process),
        local(pool.fabric, process, {}, sim::Endpoint::Reach::kLocal),
        network(pool.fabric, process, {user}),
        session(process, network,
                {machine.seeds, Encode::kRank,
                 SharedUplink{&local, [name = machine.site.name] { return name; }}}) {}

  uint32_t number;
  sim::Process& process;
  sim::Endpoint local;
  sim::Endpoint network;
  Session session;
  Session::RunHandle run = 0;
};

CountedJob::CountedJob(CountedPool& pool, std::string name, JobShape shape) : pool_(pool), shape_(shape) {
  const FieldSpec field{
      .name = "u", .shape = {shape.ranks, kCountedBlock[1], kCountedBlock[2]}, .blocks = shape.ranks};
  declaration_ = normalize({.id = {std::move(name), "run"}, .fields = {field}}).value();
  for (uint32_t number = 0; number < shape.ranks; ++number) {
    if (number % shape.ranks_on_a_machine == 0)
      machines_.push_back(
          std::make_unique<Machine>(pool, fmt::format("@{}-{}", declaration_.id.name, number), shape.user));
    scope_.spawn(
        start(*ranks_.emplace_back(std::make_unique<Rank>(pool, *machines_.back(), number, shape.user))));
  }
}

CountedJob::~CountedJob() { pool_.scheduler.stop(); }

template <class Request>
Task<Result<typename Request::Reply>> CountedJob::ask(Rank& rank, Request request) {
  const Inbox<Result<typename Request::Reply>> answers(rank.process);
  rank.session.ask(declaration_, request, 10s, answers.sink());
  const Result<typename Request::Reply> answer = co_await answers;
  if (!answer) troubles.push_back(answer.error().message);
  co_return answer;
}

Task<> CountedJob::start(Rank& rank) {
  co_await sleep(rank.process, pool_.scheduler.random.up_to(shape_.start_spread));
  Declaration by_name = declaration_;
  by_name.id = by_name.id.by_name();
  const Inbox<Result<Session::RunHandle>> opening(rank.process);
  rank.session.open(by_name, 10s, opening.sink());
  const Result<Session::RunHandle> run = co_await opening;
  if (!run) co_return troubles.push_back(run.error().message);
  rank.run = *run;
  declaration_.id.uid = rank.session.uid_of(*run);
  co_await visit(rank, std::nullopt);
}

Task<> CountedJob::visit(Rank& rank, std::optional<StepIndex> last) {
  const uint64_t writer = rank.number + 1;
  const Seat seat{rank.number, shape_.ranks, writer, last.has_value()};
  const CheckRun check{.run = declaration_.id,
                       .visit = {writer, last ? 2U : 1U, last.has_value(), seat, last},
                       .is_just_opened = !last};
  (void)co_await ask(rank, check);
}

Task<> CountedJob::send(Rank& rank, StepIndex step) {
  const Buffer values(std::string(cells_in(kCountedBlock) * sizeof(float), '\0'));
  const Box box{{rank.number, 0, 0}, kCountedBlock};
  const OutgoingBlock block = prepare_block(declaration_, declaration_.step_number(step), 0, rank.number, box,
                                            {}, chunks_from(values))
                                  .value();
  if (shape_.send_gap > 0ms) co_await sleep(rank.process, rank.number * shape_.send_gap);
  const Instant due = rank.process.now();
  for (const Inbox<Result<SendReport>> answers(rank.process);;) {
    rank.session.send(rank.run, block, rank.process.now(), answers.sink());
    const Result<SendReport> answer = co_await answers;
    if (!answer) co_return troubles.push_back(answer.error().message);
    if (answer->outcome == Outcome::kSaved) break;
    if (answer->outcome == Outcome::kInDoubt) troubles.push_back(answer->reason);
  }
  worst_stall = std::max(worst_stall, rank.process.now() - due);
  if (rank.number + 1 == shape_.ranks) last_rank_stall = rank.process.now() - due;
}

void CountedJob::send_step() {
  for (const auto& rank : ranks_) scope_.spawn(send(*rank, steps_));
  ++steps_;
}

void CountedJob::finish() {
  const auto leave = [](CountedJob& job, Rank& rank) -> Task<> {
    co_await sleep(rank.process, job.pool_.scheduler.random.up_to(job.shape_.start_spread));
    co_await job.visit(rank, job.steps_ - 1);
  };
  for (const auto& rank : ranks_) scope_.spawn(leave(*this, *rank));
}

bool CountedJob::is_published() const {
  return steps_ == 0 || pool_.files.has(layout::manifest(declaration_.id, steps_ - 1));
}

void CountedJobs::launch(const std::vector<JobShape>& shapes) {
  for (const JobShape& shape : shapes) jobs.emplace_back(pool_, fmt::format("sim-{}", jobs.size()), shape);
  settle();
}

void CountedJobs::send_step() {
  for (CountedJob& job : jobs) job.send_step();
  settle();
}

void CountedJobs::finish() {
  for (CountedJob& job : jobs) job.finish();
  settle();
}

void CountedJobs::settle() {
  const auto is_done = [](const CountedJob& job) {
    invariant(job.troubles.empty(), job.troubles.empty() ? "" : job.troubles.front().c_str());
    return job.is_idle() && job.is_published();
  };
  invariant(pool_.run_until([&] { return std::ranges::all_of(jobs, is_done); }), "the jobs get on");
  pool_.scheduler.run_for(1s);
}

}  // namespace tp::testing
