#include "rank/uplink/uplink.hpp"

#include <bit>

#include "common/protocol/full_links.hpp"

namespace tp {
namespace {

constexpr uint64_t kLeastMemoryForStripes = uint64_t{128} << 20;
constexpr uint64_t kMemoryForARank = uint64_t{1} << 20;  // A block of 8 MiB, compressed.
constexpr const char* kLedgerIsAsked = "the run's ledger has not answered yet";

RunShape shape_of(const Declaration& declaration) { return {declaration.id, declaration.slot_count()}; }

Error unattached() { return {Code::kInvalid, "the run is not attached to this uplink"}; }

}  // namespace

Uplink::Submitted::Submitted(Uplink& owner, Waitlist::Block waiting, Caller from)
    : uplink(owner), block(std::move(waiting)), caller(std::move(from)) {
  uplink.by_age_[{block.run.id, block.since, block.serial}] = this;
}

Uplink::Submitted::~Submitted() {
  uplink.by_age_.erase({block.run.id, block.since, block.serial});
  uplink.waitlist_.remove(block);
}

Uplink::Uplink(Loop& loop, Network& ranks, Network& pool, Seeds seeds, uint64_t least_striped_bytes,
               bool is_private)
    : loop_(loop),
      to_ranks_(loop, ranks),
      to_pool_(loop, pool),
      routes_(loop.random()),
      calls_(loop, to_pool_, peers_, routes_, std::move(seeds)),
      placer_(loop, to_pool_, peers_, routes_,
              {.on_room = [this] { room_.ring(); },
               .on_view = std::bind_front(&PoolCalls::heard_of_view, &calls_),
               .on_failure = std::bind_front(&PoolCalls::doubt_view, &calls_),
               .on_unknown_run = std::bind_front(&Uplink::reopen, this),
               .on_dark = std::bind_front(&PoolCalls::note_dark, &calls_),
               .on_stripe = [this](PlacedStripe stripe) { kept_.keep(std::move(stripe)); }},
              is_private),
      waitlist_(loop, placer_, least_striped_bytes),
      prepares_(loop, calls_),
      commits_(loop, calls_),
      pulses_(loop, to_pool_, peers_, routes_,
              {.waits = std::bind_front(&Uplink::waits, this),
               .some_run = std::bind_front(&Uplink::some_run, this),
               .on_no_helper = std::bind_front(&PoolCalls::doubt_view, &calls_)},
              is_private) {
  // A private uplink's memory is its rank's.
  memory_for_stripes = [this, is_private] {
    return is_private ? 0 : std::max(kLeastMemoryForStripes, ranks_.size() * kMemoryForARank);
  };
  calls_.on_view = [this] {
    placer_.note_view();
    waitlist_.note_view();
    room_.ring();
  };
  waitlist_.lacks_a_rank = std::bind_front(&Uplink::lacks_a_rank, this);
  calls_.on_unknown_run = std::bind_front(&Uplink::reopen, this);
  // Another key may be a stranger's, who has the addresses while the pool restarts. An upgrade is for good.
  calls_.on_denied = [this, &pool](const Error& why) {
    if (!pool.strangers().empty()) refuse_all(why);
  };
  to_ranks_.serve<Attach>(Access::kAnyKey, std::bind_front(&Uplink::on_attach, this));
  to_ranks_.serve<Submit>(Access::kAnyKey, std::bind_front(&Uplink::on_submit, this));
  to_ranks_.serve<Supply>(Access::kAnyKey, std::bind_front(&Uplink::on_supply, this));
  to_ranks_.serve<Withdraw>(Access::kAnyKey, std::bind_front(&Uplink::on_withdraw, this));
  to_ranks_.serve<Awake>(Access::kAnyKey, std::bind_front(&Uplink::on_awake, this));
  to_ranks_.serve<Keep>(Access::kAnyKey, std::bind_front(&Uplink::on_keep, this));
  serve<Commit>(&Uplink::commit);
  serve<AskTurn>(&Uplink::await_turn);
  serve<Join>(&Uplink::join);
  serve<Forward>(&Uplink::forward);
  to_ranks_.on_link_lost([this](LinkId link) {
    for (const auto& [run, last] : ranks_[link].last_steps) {
      arrivals_.remove_rank(run);
      last_steps_.at(run).remove_rank(last);
      if (last_steps_.at(run).ranks() == 0) last_steps_.erase(run);
    }
    ranks_.erase(link);
    waitlist_.note_ranks_for_a_core(ranks_.size() / cores());
    room_.ring();
  });
  scope_.spawn(beat());
  scope_.spawn(pump());
  scope_.spawn(keep_runs_open(loop_, calls_, std::bind_front(&Uplink::runs_in_use, this), run_taken_over_));
}

template <class Request, class Start>
void Uplink::serve(Start start) {
  to_ranks_.serve<Request>(Access::kAnyKey, [this, start](Request request, const Caller& caller) {
    scope_.spawn(answer((this->*start)(std::move(request), caller.link()), caller));
  });
}

template <class Reply>
Task<> Uplink::answer(Task<Result<Reply>> work, Caller caller) {
  ++note_call(caller.link()).other_calls;
  const Result<Reply> reply = co_await work;
  if (const auto rank = ranks_.find(caller.link()); rank != ranks_.end()) --rank->second.other_calls;
  caller.reply(reply);
}

Uplink::Rank& Uplink::rank_at(LinkId link) {
  const auto [rank, is_new] = ranks_.try_emplace(link);
  if (is_new) note_crowd(link);
  return rank->second;
}

Uplink::Rank& Uplink::note_call(LinkId link) {
  Rank& rank = rank_at(link);
  if (!rank.waits()) rank.waits_since = loop_.now();
  called_.ring();
  return rank;
}

void Uplink::on_attach(Attach request, const Caller& caller) {
  Result<Declaration> declaration = normalize(std::move(request.declaration));
  if (!declaration) return;
  const RunId id = declaration->id;
  Rank& rank = rank_at(caller.link());
  rank.recent.note_use(id);
  rank.runs[id] = std::make_shared<const Declaration>(std::move(*declaration));
  if (rank.last_steps.try_emplace(id).second) {
    arrivals_.add_rank(id);
    last_steps_[id].add_rank();
  }
  if (last_steps_.at(id).ranks() == 1) pulses_.look();
}

// If another uplink has kept the rank's runs so far, the pool has not heard of them for a while.
void Uplink::on_keep(const Keep& request, const Caller& caller) {
  RecentRuns& recent = rank_at(caller.link()).recent;
  const std::vector<RunId> before = recent.runs();
  for (const RunId& run : request.runs) recent.note_use(run);
  if (!std::ranges::is_permutation(before, recent.runs())) run_taken_over_.ring();
  caller.reply(NoReply{});
}

Uplink::DeclarationRef Uplink::attached(LinkId link, const RunId& run) const {
  const auto rank = ranks_.find(link);
  if (rank == ranks_.end()) return nullptr;
  const auto declaration = rank->second.runs.find(run);
  return declaration == rank->second.runs.end() ? nullptr : declaration->second;
}

bool Uplink::lacks_a_rank(const RunId& run, StepIndex step) const {
  const auto steps = last_steps_.find(run);
  return steps != last_steps_.end() && steps->second.lacks_a_rank(step);
}

void Uplink::on_submit(const Submit& request, const Caller& caller, const Buffer& payload) {
  turns_.end({caller.link(), request.ticket});
  const DeclarationRef run = attached(caller.link(), request.step.run);
  if (!run) return caller.refuse(unattached());
  // Here, so that a piece is never refused whole for one rank's sake.
  const Result<> fits = run->check_block(request.step.step, request.block.slot, request.block.box);
  if (!fits) return caller.refuse(fits.error());
  Rank& rank = note_call(caller.link());
  rank.recent.note_use(run->id);
  const LastSteps::Step last = std::exchange(rank.last_steps.at(run->id), request.step.step);
  LastSteps& steps = last_steps_.at(run->id);
  steps.remove_rank(last);
  steps.add_rank(request.step.step);
  const bool begins_step = last < request.step.step;
  Waitlist::Block block{
      .run = shape_of(*run),
      .step = request.step.step,
      .raw = request.block,
      .is_raw = request.is_raw,
      .size = request.bytes,
      .since = loop_.now() - request.waited_ms * 1ms,
      .serial = ++last_serial_,
      .rank = caller.link(),
      .fetch = [this, link = caller.link(), ticket = request.ticket] { to_ranks_.tell(link, Fetch{ticket}); },
      .shrink =
          [this, link = caller.link(), ticket = request.ticket](bool has_left) {
            to_ranks_.tell(link, Shrink{ticket, has_left});
          },
      .heard = loop_.now(),
      .leaves_by = loop_.now() + (begins_step ? arrivals_.note_first_block(request.step, loop_.now()) : 0ms),
      .is_decided = !request.replaces.empty(),
      .silent = routes_.entries_of(request.replaces)};
  const auto [place, is_new] = rank.blocks.try_emplace(request.ticket, *this, std::move(block), caller);
  if (!is_new) return caller.refuse({Code::kInvalid, "the ticket is in use"});
  Submitted& submitted = place->second;
  submitted.scope.spawn(stage(submitted, request.ticket));
  waitlist_.supply(submitted.block, payload);
  room_.ring();
}

void Uplink::on_supply(const Supply& request, const Caller& caller, const Buffer& payload) {
  const auto rank = ranks_.find(caller.link());
  if (rank == ranks_.end()) return;
  const auto submitted = rank->second.blocks.find(request.ticket);
  if (submitted != rank->second.blocks.end()) waitlist_.supply(submitted->second.block, payload);
  room_.ring();
}

void Uplink::on_withdraw(const Withdraw& request, const Caller& caller) {
  turns_.end({caller.link(), request.ticket});
  const auto rank = ranks_.find(caller.link());
  if (rank == ranks_.end()) return;
  const auto withdrawn = rank->second.blocks.extract(request.ticket);
  if (withdrawn) withdrawn.mapped().caller.refuse({Code::kUnavailable, "the block was withdrawn"});
  room_.ring();
}

void Uplink::on_awake(const Awake& /*notice*/, const Caller& caller) {
  const auto rank = ranks_.find(caller.link());
  if (rank == ranks_.end()) return;
  for (auto& [ticket, submitted] : rank->second.blocks) submitted.block.heard = loop_.now();
  room_.ring();
}

Task<> Uplink::stage(Submitted& submitted, uint64_t ticket) {
  const Result<Staged> staged = co_await place_and_prepare(submitted);
  submitted.caller.expedite_next();  // Its commit must not queue behind other ranks' blocks.
  submitted.caller.reply(staged);
  // A task must not destroy its own scope.
  const auto forget = [](Uplink& uplink, LinkId link, uint64_t ticket) -> Task<> {
    const Bell later(uplink.loop_);
    uplink.loop_.post([later] { later.ring(); });
    co_await later;
    if (const auto rank = uplink.ranks_.find(link); rank != uplink.ranks_.end())
      rank->second.blocks.erase(ticket);
  };
  scope_.spawn(forget(*this, submitted.caller.link(), ticket));
}

Task<Result<Staged>> Uplink::place_and_prepare(Submitted& submitted) {
  Waitlist::Block& block = submitted.block;
  for (;; room_.ring()) {
    submitted.ledger_trouble = {};
    const Inbox<Result<Receipts>> placing = waitlist_.add(block);
    const Result<Receipts> receipts = co_await placing;
    waitlist_.settle(block);
    room_.ring();  // A stripe has let go of its bytes.
    if (!receipts) co_return fail(receipts.error());
    if (block.is_decided) co_return Staged();
    const Instant placed = loop_.now();
    const PrepareBlocks::Block claim{{block.raw.slot, block.raw.digest}, *receipts};
    submitted.ledger_trouble = {WaitCause::kLedger, kLedgerIsAsked};
    for (;;) {
      const Duration age = loop_.now() - placed;
      const Inbox<Result<Staged>> preparing = prepares_.ask(block.run, block.step, claim);
      Result<Staged> staged = co_await preparing;
      if (staged) staged->prepare_ms = as_ms(slowest_prepare(loop_.now() - placed - age));
      const bool lacks_a_holder =
          staged && routes_.entries_of(staged->holders).size() < staged->holders.size();
      if (lacks_a_holder && age > kStagedLasts) break;
      if (!staged && staged.error().code == Code::kNotFound) {
        routes_.note_failures(receipts->size());
        break;
      }
      if (staged || is_final(staged.error())) co_return staged;
      submitted.ledger_trouble = Trouble::of(staged.error(), WaitCause::kLedger);
      co_await sleep(loop_, jittered(loop_, std::clamp(age / kLateFactor, kRetryPause, kMostLate)));
    }
  }
}

// On full links their times scatter, and a commit may meet the longest queue.
Duration Uplink::slowest_prepare(Duration latest) {
  auto& [took, when] = slowest_prepare_;
  if (latest >= took || loop_.now() - when >= kIdleTime) slowest_prepare_ = {latest, loop_.now()};
  return took;
}

Task<Result<Saved>> Uplink::commit(Commit request, LinkId link) {
  const DeclarationRef run = attached(link, request.step.run);
  if (!run) co_return fail(unattached());
  const Inbox<Result<Saved>> committing =
      commits_.ask(shape_of(*run), request.step.step, request.block, request.block.is_decided);
  const auto wait = committing_.emplace(run->id, loop_.now() - request.block.waited_ms * 1ms);
  Result<Saved> saved = co_await committing;
  committing_.erase(wait);
  if (saved) kept_.note_published(run->id, saved->published);
  co_return saved;
}

Task<Result<bool>> Uplink::await_turn(AskTurn request, LinkId link) {
  const Turns::Block block{link, request.ticket};
  const Inbox<bool> turn = turns_.ask(block, loop_.now() - request.waited_ms * 1ms);
  const bool has_turn = co_await turn;
  if (!ranks_.contains(link)) turns_.end(block);
  co_return has_turn;
}

Task<Result<Joined>> Uplink::join(Join request, LinkId /*link*/) {
  Result<Declaration> declaration = normalize(std::move(request.declaration));
  if (!declaration) co_return fail(declaration.error());
  DeclarationRef run = std::make_shared<const Declaration>(std::move(*declaration));
  co_return co_await opens_.open(std::move(run), request.timeout_ms * 1ms, request.awaits_store);
}

Task<Result<std::string>> Uplink::forward(Forward request, LinkId /*link*/) {
  const Question question{{request.run, request.slots},           request.type, std::move(request.request),
                          loop_.now() + request.timeout_ms * 1ms, false,        {}};
  const Result<PoolCalls::Answer> answer = co_await calls_.ask(question);
  co_return answer.map([](const PoolCalls::Answer& got) { return std::string(got.reply.text()); });
}

std::set<RunId> Uplink::runs_in_use() const {
  std::set<RunId> runs;
  for (const auto& [link, rank] : ranks_) runs.insert(rank.recent.runs().begin(), rank.recent.runs().end());
  return runs;
}

void Uplink::reopen(const RunId& run) {
  for (const auto& [link, rank] : ranks_) {
    if (const DeclarationRef declaration = attached(link, run)) return opens_.reopen(*declaration);
  }
}

void Uplink::refuse_all(const Error& why) {
  for (auto& [link, rank] : ranks_) {
    for (const auto& [ticket, submitted] : rank.blocks) submitted.caller.refuse(why);
    rank.blocks.clear();
  }
}

Task<> Uplink::pump() {
  for (;;) {
    co_await room_.until(waitlist_.next_pump());
    if (routes_.view().helpers.empty() && !by_age_.empty()) calls_.doubt_view();
    const uint64_t memory = memory_for_stripes();
    kept_.trim_to(memory - std::min(memory, waitlist_.held_bytes()));
    kept_.pump();
    waitlist_.pump();
    // Timers wait until all calls have been read, which takes long in a crowd. Ranks must not take that for a
    // fault, and those whose calls are still unread wait too.
    if (loop_.now() >= beat_overdue_) send_beats(true);
  }
}

Task<> Uplink::beat() {
  for (;;) {
    beat_overdue_ = Instant::max();
    co_await called_;
    beat_overdue_ = loop_.now() + kBeat + kQueueSlack;
    for (bool any_waits = true; any_waits;) {
      co_await sleep(loop_, kBeat);
      any_waits = std::ranges::any_of(ranks_, [](const auto& item) { return item.second.waits(); });
      send_beats(false);
      pulses_.look();
      room_.ring();
    }
  }
}

void Uplink::send_beats(bool to_all) {
  auto next = ranks_.upper_bound(last_beaten_);
  for (size_t looked = 0, sent = 0; looked < ranks_.size() && sent < kRanksOfABeat; ++looked, ++next) {
    if (next == ranks_.end()) next = ranks_.begin();
    const auto& [link, rank] = *next;
    // Most calls end before the next beat.
    const bool is_new = beats_every_ == 1 && loop_.now() - rank.waits_since < kBeat / 2;
    if (!to_all && (!rank.waits() || is_new)) continue;
    send_beat(link, rank);
    if (++sent == kRanksOfABeat) last_beaten_ = link;
  }
  beat_overdue_ = loop_.now() + kBeat + kQueueSlack;
}

void Uplink::send_beat(LinkId link, const Rank& rank) {
  Beat beat{.wants_answer = rank.waits() && waitlist_.is_wary(),
            .every = beats_every_,
            .lacks_cores = lacks_cores_};
  for (const auto& [ticket, submitted] : rank.blocks) beat.reasons[ticket] = reason(submitted).words;
  to_ranks_.tell(link, beat);
}

// Ranks must know before a burst how seldom they will hear. In steps that double, telling all costs little.
void Uplink::note_crowd(LinkId newcomer) {
  const size_t shared_cores = cores();
  waitlist_.note_ranks_for_a_core(ranks_.size() / shared_cores);
  const bool had_cores = !std::exchange(lacks_cores_, ranks_.size() > kTurnsForACore * shared_cores);
  if (ranks_.size() > beats_every_ * kRanksOfABeat || (had_cores && lacks_cores_)) {
    beats_every_ = std::bit_ceil((ranks_.size() + kRanksOfABeat - 1) / kRanksOfABeat);
    for (const auto& [link, rank] : ranks_) send_beat(link, rank);
  } else if (beats_every_ > 1 || lacks_cores_) {
    send_beat(newcomer, ranks_.at(newcomer));
  }
}

Trouble Uplink::reason(const Submitted& submitted) const {
  if (!submitted.ledger_trouble.empty()) return submitted.ledger_trouble;
  if (routes_.view().helpers.empty())
    return {WaitCause::kTooFewHelpers, "fewer than two helpers are known to be active"};
  Trouble trouble = placer_.trouble(submitted.block.run.id);
  if (trouble.empty() && waitlist_.awaits_bytes(submitted.block))
    return {WaitCause::kRank, "its rank has yet to hand the block over"};
  if (trouble.empty()) trouble = {WaitCause::kInTransit, "its blocks are on their way to the helpers"};
  Trouble link = may_be_a_full_link(trouble.cause) ? pulses_.full_link() : Trouble();
  return link.empty() ? trouble : link;
}

std::vector<RunWait> Uplink::waits() const {
  std::vector<RunWait> waits;
  for (const RunId& run : runs_in_use()) {
    RunWait& wait = waits.emplace_back(RunWait{run, 0, {}});
    const auto staging = by_age_.lower_bound({run, Instant::min(), 0});
    if (staging != by_age_.end() && std::get<RunId>(staging->first) == run) {
      Trouble why = reason(*staging->second);
      wait = {run, as_ms(loop_.now() - staging->second->block.since), std::move(why.words), why.cause};
    }
    const auto commit = committing_.lower_bound({run, Instant::min()});
    if (commit != committing_.end() && commit->first == run &&
        as_ms(loop_.now() - commit->second) > wait.waited_ms)
      wait = {run, as_ms(loop_.now() - commit->second), kLedgerIsAsked, WaitCause::kLedger};
  }
  return waits;
}

RunShape Uplink::some_run() const {
  for (const auto& [link, rank] : ranks_) {
    if (rank.recent.runs().empty()) continue;
    if (const DeclarationRef run = attached(link, rank.recent.runs().back())) return shape_of(*run);
  }
  return {};
}

}  // namespace tp
