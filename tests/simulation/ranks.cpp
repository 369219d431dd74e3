#include "ranks.hpp"

namespace tp::sim {
namespace {

// Noise does not shrink. So the record starts out lossless, and shrinks to what the rank would have made.
void leave_room_to_shrink(Scheduler& scheduler, Declaration run, RunUid uid, OutgoingBlock& block) {
  run.id.uid = uid;
  invariant(compress(run, block).has_value(), "a prepared block compresses");
  block.shrink = [&scheduler, tight = block.record](const Buffers& loose, size_t /*piece*/) {
    if (total_size(tight) >= total_size(loose)) return loose;
    scheduler.count("record_shrunk");
    return tight;
  };
  Record record = decode_record_head(block.record.front().span()).value();
  record.header.chunks.clear();
  for (const Chunk& chunk : chunks_of(block.box, Dtype::kFloat32)) {
    const Buffer& bytes =
        record.body.emplace_back(encode_chunk({}, chunk.box.extent, block.values(chunk).span()).bytes);
    record.header.chunks.push_back({static_cast<uint32_t>(bytes.size()), checksum(bytes.span())});
  }
  block.record = encode_record(record);
}

}  // namespace

SimulatedRank::SimulatedRank(History& history, AnswerChecks& checks, std::string name, RankPlan plan,
                             Machine& machine, bool shares)
    : site{.name = std::move(name), .via = &machine.site},
      history_(history),
      scheduler_(history.scheduler),
      checks_(checks),
      plan_(std::move(plan)),
      machine_(machine),
      shares_(shares),
      began_(scheduler_.now()) {
  start();
}

void SimulatedRank::start() {
  if (alive()) return;
  scheduler_.trace("{} starts", site.name);
  Process& process = processes_.emplace_back(scheduler_, site);
  Endpoint& network = networks_.emplace_back(history_.world.fabric, process, Principal{"user"});
  Endpoint& local =
      networks_.emplace_back(history_.world.fabric, process, Principal{}, Endpoint::Reach::kLocal);
  SessionConfig config{seeds_for(*history_.cluster, process), plan_.encode};
  const auto start = [this] {
    machine_.start_uplink();
    return machine_.address;
  };
  if (shares_) config.shared = {&local, start};
  config.workers = &workers_.emplace_back(history_.world.files, process);
  session_ = std::make_unique<Session>(process, network, std::move(config));
  threads_ = std::make_unique<Scope>();
  const bool has_seat = history_.runs.at(plan_.run).declaration.writers > 0;
  for (const std::vector<Errand>& errands : plan_.threads)
    threads_->spawn(has_seat ? run_seat(errands) : run_thread(errands));
}

void SimulatedRank::kill() {
  if (!alive()) return;
  scheduler_.trace("{} is killed", site.name);
  for (Endpoint& network : networks_) network.close_all();
  threads_.reset();
  session_.reset();
  process().kill();
}

Task<> SimulatedRank::run_thread(const std::vector<Errand>& errands) {
  std::optional<Session::RunHandle> run;
  for (const Errand& errand : errands) {
    co_await sleep(process(), began_ + errand.due - scheduler_.now());
    const Duration due = scheduler_.now();
    if (!run) run = co_await open();
    if (!run) co_return;
    const bool is_open = co_await deliver(*run, errand, due);
    if (!is_open) co_return;
  }
}

Task<std::optional<Session::RunHandle>> SimulatedRank::open() {
  for (;;) {
    const Inbox<Result<Session::RunHandle>> opened(process());
    session_->open(history_.runs.at(plan_.run).declaration, 10s, opened.sink());
    const Result<Session::RunHandle> run = co_await opened;
    if (run) co_return *run;
    if (!run.error().permanent()) continue;
    checks_.on_open_failed(plan_.run, run.error());
    co_return std::nullopt;
  }
}

Task<bool> SimulatedRank::deliver(Session::RunHandle run, Errand errand, Duration due) {
  const BlockName block{plan_.run, errand.step, errand.slot};
  OutgoingBlock outgoing = make_block(history_, block, errand.variant);
  for (;;) {
    const Result<SendReport> answer = co_await send(run, outgoing);
    if (errand.once) co_return true;
    checks_.stall_is_under_two_seconds(process(), block, due);
    if (!answer) co_return answer.error().code != Code::kClosed;
    if (answer->outcome == Outcome::kSaved) co_return true;
    if (answer->outcome == Outcome::kBusy && plan_.changes_refused_bytes && scheduler_.random.chance(0.7)) {
      scheduler_.count("refused_block_changed");
      outgoing = make_block(history_, block, ++errand.variant);
    }
  }
}

Task<Result<SendReport>> SimulatedRank::send(Session::RunHandle run, OutgoingBlock block) {
  Version& version = history_.version({plan_.run, block.step, block.slot}, block.digest);
  version.senders.insert(fmt::format("{}/{}", site.name, processes_.size()));
  ++version.sends_in_progress;
  bool answered = false;
  const Undo ends([&version, &answered] {
    --version.sends_in_progress;
    if (!answered) version.in_doubt = true;
  });
  scheduler_.trace("{} sends {}", site.name, to_text(version.block));
  if (block.values && plan_.encode == Encode::kAuto && history_.least_striped_bytes == 0)
    leave_room_to_shrink(scheduler_, history_.runs.at(plan_.run).declaration, session_->uid_of(run), block);
  const Duration called = scheduler_.now();
  const Inbox<Result<SendReport>> answers(process());
  session_->send(run, std::move(block), process().now(), answers.sink());
  const Result<SendReport> answer = co_await answers;
  answered = true;
  checks_.on_answer(process(), version, called, answer);
  co_return answer;
}

}  // namespace tp::sim
