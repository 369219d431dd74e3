#include "helper/core/opener.hpp"

#include "common/store/results.hpp"
#include "helper/core/declare.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/look_up.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr Duration kOpenTime = 3s;
constexpr Duration kLongestEntry = 60s;
constexpr Duration kStoreIsDownAfter = 4s;
constexpr Duration kHintTime = 300ms;
constexpr size_t kEntriesAtOnce = 8;
constexpr size_t kPacersAtOnce = 2;
constexpr int64_t kCallsToOpen = 20;  // In turn, with some to spare.
// The second is twice as long, and so on. They are shorter where more helpers may be paused.
constexpr Duration kFirstTurn = 400ms;

Result<> check_same(const Declaration& existing, const std::optional<Declaration>& offered) {
  const std::string difference =
      offered ? describe_difference(existing, Declaration(*offered).abridged()) : "";
  if (difference.empty()) return {};
  return fail(Code::kConflict, "run {} is already declared otherwise: {}", to_string(existing.id),
              difference);
}

// The members that a new ledger would get, and last this helper.
std::vector<Address> in_turn(const Node& node, const RunId& run) {
  std::vector<Address> order;
  for (const Identity& helper : choose_members(node.directory, {.declaration = {.id = run}}, {}))
    order.push_back(helper.address);
  if (std::ranges::count(order, node.self.address) == 0) order.push_back(node.self.address);
  return order;
}

// Nothing else would end a parked run's stay soon, once its folder has gone.
Task<> let_leave(Node& node, Members& members, RunId run) { co_await look_up(node, members, std::move(run)); }

}  // namespace

Opener::Opener(Node& node, Members& members, Keeper& keeper, RunLooks& looks, UserMeter& users)
    : node_(node),
      members_(members),
      keeper_(keeper),
      looks_(looks),
      admission_(node, users),
      entering_(node.loop, kEntriesAtOnce),
      creating_(node.loop, kEntriesAtOnce),
      pacing_(node.loop, kPacersAtOnce) {
  node_.directory.observe([this] {
    for (const RunId& run : node_.directory.changed_runs()) note_change(run);
    if (!node_.directory.helpers_changed()) return;
    for (const auto& [run, bell] : waiting_) bell.ring();
  });
  node_.rpc.serve<ArrangeRun>(Access::kPoolKey, [this](ArrangeRun request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
}

// Thousands of runs may be opened at once, so a change wakes only those that wait for its run.
Task<> Opener::await_change(RunId run, Instant deadline) {
  const auto place = waiting_.emplace(run.by_name(), Bell(node_.loop));
  const std::shared_ptr<void> leave(nullptr, [this, place](void* /*nothing*/) { waiting_.erase(place); });
  co_await place->second.until(deadline);
}

void Opener::note_change(const RunId& run) {
  for (auto [place, end] = waiting_.equal_range(run.by_name()); place != end; ++place) place->second.ring();
}

RunRef Opener::candidate(const ArrangeRun& request) const {
  const RunRef stored = node_.directory.run({request.run.name, request.run.run, request.stored});
  return stored ? stored : node_.directory.find(request.run, request.removed);
}

bool Opener::lacks_proof(const ArrangeRun& request) const {
  const RunRef known = request.declaration ? candidate(request) : nullptr;
  return known && known->declaration.id.uid != request.stored;
}

Task<Result<>> Opener::prove(ArrangeRun& request, Instant& deadline) {
  const Instant began = node_.loop.now();
  while (lacks_proof(request)) {
    const RunRef known = candidate(request);
    const RunId& id = known->declaration.id;
    const Inbox<Result<RunMarks>> looking = looks_.look({.run = id});
    // Sends go on in an outage, also those of a rank that opens late. Only the rank can tell that it is one,
    // and no new job whose name's run has been removed.
    const bool is_live = !known->ledger.parked() && !known->closed() && request.removed.empty();
    const std::optional<Result<RunMarks>> found =
        co_await looking.within(is_live && !request.awaits_store ? kStoreIsDownAfter : kLongestEntry);
    if (is_live && (!found || !*found)) {
      request.stored = id.uid;
      request.is_unproved = true;
      continue;
    }
    if (!found) co_return fail(Code::kUnavailable, "the store does not answer");
    if (!*found) co_return fail(Code::kUnavailable, "{}", found->error().message);
    if ((*found)->is_there) {
      request.stored = id.uid;
      continue;
    }
    request.removed.insert(id.uid);
    if (known->ledger.parked()) scope_.spawn(let_leave(node_, members_, id));
  }
  deadline += node_.loop.now() - began;
  co_return Result<>();
}

Opener::Verdict Opener::verdict(const ArrangeRun& request, Instant deadline) const {
  const bool late = node_.loop.now() >= deadline;
  if (lacks_proof(request)) return std::nullopt;
  const RunRef known = candidate(request);
  const RunId& id = known ? known->declaration.id : request.run;
  const Principal who{request.user};
  const Result<RunRef> run =
      request.declaration ? node_.directory.writable_run(id, who) : node_.directory.run_for(id, who);
  if (!run) return run.error().permanent() || late ? Verdict(run) : std::nullopt;
  if (const Result<> same = check_same((*run)->declaration, request.declaration); !same)
    return fail(same.error());
  const bool takes_votes = !(*run)->ledger.parked() && !is_inherited(node_, (*run)->ledger);
  return takes_votes || (*run)->closed() || late ? Verdict(run) : std::nullopt;
}

Task<Result<RunRef>> Opener::open(Declaration declaration, bool awaits_store, Caller caller,
                                  bool& is_unproved) {
  const RunId id = declaration.id;
  ArrangeRun request{id, std::move(declaration), caller.principal().user};
  request.awaits_store = awaits_store;
  request.wish = Askers::wish_for(*request.declaration, request.user);
  const std::shared_ptr<void> place = senders_.add(request.wish, caller);
  if (id.uid != RunUid::kUnknown) request.declaration.reset();
  if (const RunRef known = candidate(request)) keeper_.keep(known->declaration.id);
  Result<RunRef> run = co_await pursue(request);
  is_unproved = request.is_unproved;
  // The other helpers are about to get its blocks.
  const Instant deadline = node_.loop.now() + kHintTime;
  while (run && !node_.directory.hint((*run)->declaration.id) && node_.loop.now() < deadline)
    co_await await_change(id, deadline);
  co_return run;
}

Task<Result<RunRef>> Opener::pursue(ArrangeRun& request) {
  Instant deadline = node_.loop.now() + kOpenTime;
  for (;;) {
    const Result<> proved = co_await prove(request, deadline);
    if (!proved) co_return fail(proved.error());
    if (Verdict reached = verdict(request, deadline)) co_return std::move(*reached);
    if (!node_.directory.loaded()) {
      co_await await_change(request.run, deadline);
    } else if (const auto [work, mine] = delegated_.try_emplace(request.run, node_.loop); !mine) {
      co_await work->second.until(deadline);
    } else {
      const Result<> done = co_await delegate(request, deadline);
      delegated_.extract(work).mapped().notify();
      if (!done) co_return fail(done.error());
    }
  }
}

void Opener::wake(const RunId& run) {
  if (node_.draining() || !node_.directory.loaded() || delegated_.contains(run)) return;
  if (run.uid != RunUid::kUnknown && check_name("a name", run.name) && run.run.size() <= kMaxNameBytes)
    scope_.spawn(reopen(run));
}

Task<> Opener::reopen(RunId run) {
  ArrangeRun request{.run = std::move(run)};
  const Result<RunRef> outcome = co_await pursue(request);
  if (!outcome && (outcome.error().code == Code::kClosed || outcome.error().code == Code::kConflict))
    removed_.note(request.run, outcome.error(), node_.loop.now());
}

// Succeeds once there is a verdict, whichever it is, or the time is over.
Task<Result<>> Opener::delegate(ArrangeRun& request, Instant deadline) {
  const std::vector<Address> order = in_turn(node_, request.run);
  const auto answers = std::make_shared<std::vector<Result<Arranged>>>();
  Instant turn_ends = node_.loop.now();
  Result<> outcome;
  size_t asked = 0;
  size_t failed = 0;
  const auto is_awaited = [this, wish = request.wish](std::function<void(bool)> tell) {
    scope_.spawn(tell_if_awaited(wish, std::move(tell)));
  };
  while (!verdict(request, deadline) && node_.loop.now() < deadline) {
    if (asked < order.size() && node_.loop.now() >= turn_ends) {
      if (asked > 0) node_.count("opening_passed_on");
      ArrangeRun passed = request;
      passed.ahead = asked - failed;
      node_.rpc.call(node_.peers.link(order[asked]), passed,
                     {.patience = 2 * kOpenTime, .is_awaited = is_awaited},
                     [this, answers, run = request.run](Result<Arranged> answer) {
                       answers->push_back(std::move(answer));
                       note_change(run);
                     });
      turn_ends = node_.loop.now() + kFirstTurn * static_cast<int64_t>(++asked) / node_.directory.failures();
    }
    co_await await_change(request.run, asked < order.size() ? std::min(turn_ends, deadline) : deadline);
    for (const Result<Arranged>& answer : std::exchange(*answers, {})) {
      if (answer && answer->run) {
        request.stored = answer->run->declaration.id.uid;
        request.is_unproved |= answer->is_unproved;
        node_.directory.learn(*answer->run);
      }
      if (answer && !answer->refusal) continue;
      if (answer) outcome = fail(Error{*answer->refusal, answer->message});
      ++failed;
      if (!outcome && (outcome.error().permanent() || failed == order.size())) co_return outcome;
      turn_ends = node_.loop.now();
    }
  }
  co_return candidate(request) ? Result<>() : outcome;
}

Task<> Opener::tell_if_awaited(Askers::Wish wish, std::function<void(bool)> tell) {
  const bool is_awaited = co_await senders_.any_waits(wish);
  tell(is_awaited);
}

Task<> Opener::answer(ArrangeRun request, Caller caller) {
  if (request.declaration) {
    Result<Declaration> declaration = normalize(std::move(*request.declaration));
    if (!declaration) co_return caller.refuse(declaration.error());
    request.run = declaration->id = declaration->id.by_name();
    request.declaration = std::move(*declaration);
  }
  if (node_.draining()) co_return caller.refuse({Code::kUnavailable, "the helper is draining"});
  const std::shared_ptr<void> place = delegators_.add(request.wish, caller);
  const Result<RunRef> run = co_await arrange(request);
  caller.reply(run ? Arranged{.run = **run, .is_unproved = request.is_unproved}
                   : Arranged{run.error().code, run.error().message});
}

Task<Result<RunRef>> Opener::arrange(ArrangeRun& request) {
  Instant deadline = node_.loop.now() + kOpenTime;
  const RunId name = request.run.by_name();
  for (;;) {
    const Result<> proved = co_await prove(request, deadline);
    if (!proved) co_return fail(proved.error());
    if (Verdict reached = verdict(request, deadline)) co_return std::move(*reached);
    const bool may_act = !gives_way(request);
    if (const RunRef run = candidate(request); may_act && run) {
      keeper_.wake(run->declaration.id);
    } else if (may_act && node_.directory.loaded() && declaring_.insert(name).second) {
      const Result<> done = co_await enter(request, deadline);
      declaring_.erase(name);
      note_change(name);
      if (!done) co_return fail(done.error());
      continue;
    }
    co_await await_change(request.run, deadline);
  }
}

bool Opener::gives_way(const ArrangeRun& request) {
  if (request.ahead == 0 || !request.declaration) return false;
  const auto [place, is_new] = giving_way_.try_emplace(request.run, true);
  if (is_new) scope_.spawn(give_way(request));
  return place->second;
}

// Those ahead may be late only because the store is slow, and rivals would then outbid each other. So they
// get the time that an opening takes at the pace of the store, which is timed afresh in case it has
// recovered.
Task<> Opener::give_way(ArrangeRun request) {
  const Instant began = node_.loop.now();
  for (;;) {
    // It only waits, so any run that appears will do.
    if (const RunRef known = candidate(request)) request.stored = known->declaration.id.uid;
    if (verdict(request, Instant::max())) break;
    Duration call{0};
    {
      const Semaphore::Permit permit = co_await pacing_.take();
      const Instant asked = node_.loop.now();
      const Result<bool> read =
          co_await node_.in_store(Lane::kControl, has_file, layout::owner(request.run.name));
      if (read) call = node_.loop.now() - asked;
    }
    const Instant due = began + std::min<Duration>(call * kCallsToOpen * request.ahead, kLongestEntry);
    if (node_.loop.now() < due)
      co_await sleep(node_.loop, std::min<Duration>(due - node_.loop.now(), kFirstTurn));
    if (node_.loop.now() >= due) break;
  }
  giving_way_[request.run] = false;
  note_change(request.run);
  co_await sleep(node_.loop, 2 * kOpenTime);
  giving_way_.erase(request.run);
}

// In a slow store this outlasts the call that began it. A later call then finds the entry.
template <class T>
Task<Result<T>> Opener::await_store(Inbox<Result<T>> work) {
  const Instant give_up = node_.loop.now() + kLongestEntry;
  do {
    std::optional<Result<T>> done = co_await work.within(kOpenTime);
    if (done) co_return std::move(*done);
  } while (!node_.draining() && node_.loop.now() < give_up);
  co_return fail(Code::kUnavailable, "the store does not answer");
}

// The store decides which declaration counts.
Task<Result<RunEntry>> Opener::find_or_declare(ArrangeRun& request, Instant deadline) {
  const Principal who{request.user};
  const uint64_t bytes = request.declaration ? serialize(*request.declaration).size() : 0;
  const Result<> may_be_new = co_await admission_.check_declaring(request.user, bytes);
  Result<NameSeen> seen;
  {
    const Semaphore::Permit permit = co_await entering_.take();
    if (node_.loop.now() >= deadline) co_return fail(Code::kUnavailable, "many runs are being opened");
    if (const Result<> fits = admission_.check_entering(request.user); !fits) co_return fail(fits.error());
    if (!request.declaration) {
      const auto reading = node_.in_store(Lane::kControl, look_at_uid, request.run, node_.pool);
      co_return co_await await_store(reading);
    }
    const auto looking = node_.in_store(Lane::kControl, look_at_name, request.run, who, node_.pool);
    seen = co_await await_store(looking);
  }
  if (!seen) co_return fail(seen.error());
  if (seen->run) co_return std::move(*seen->run);
  // The name may be free only because the request has been carried out before.
  const bool is_awaited = co_await delegators_.any_waits(request.wish);
  const Error unconfirmed{Code::kUnavailable, "the sender has not confirmed that it opens the run"};
  if (!is_awaited) co_return fail(unconfirmed);
  request.declaration->id.uid = uid_from(node_.loop.random());
  const Semaphore::Permit permit = co_await creating_.take();
  const RunId drawn = request.declaration->id;
  const auto drafting = node_.in_store(Lane::kControl, draft_in_store, *request.declaration, who, *seen,
                                       node_.loop.unix_ms(), may_be_new);
  const Result<RunInfo> draft = co_await await_store(drafting);
  if (!draft) co_return fail(draft.error());
  if (draft->declaration.id == drawn) {
    const bool is_still_awaited = co_await delegators_.any_waits(request.wish);
    if (!is_still_awaited) {
      node_.in_store(Lane::kControl, discard_declaration, drawn);
      co_return fail(unconfirmed);
    }
  }
  const auto declaring = node_.in_store(Lane::kControl, declare_in_store, *draft, drawn.uid, *seen);
  co_return co_await await_store(declaring);
}

Task<Result<>> Opener::enter(ArrangeRun& request, Instant deadline) {
  const Result<RunEntry> found = co_await find_or_declare(request, deadline);
  if (!found)
    co_return fail(found.error().code == Code::kNotFound && !request.declaration ? removed_error(request.run)
                                                                                 : found.error());
  const RunEntry& entry = *found;
  request.stored = entry.declaration.id.uid;
  if (entry.closed() && request.declaration) co_return fail(closed_error(request.run));
  if (const Result<> same = check_same(entry.declaration, request.declaration); !same) co_return same;
  if (const Result<> fits = admission_.check_entering(entry.owner); !fits && !entry.closed()) co_return fits;
  if (entry.ledger.number > 0) node_.count("run_brought_back");
  const bool is_new = request.declaration && entry.declaration.id.uid == request.declaration->id.uid;
  if (is_new) admission_.note_declared(request.user, serialize(*request.declaration).size());
  if (entry.ledger.parked() && !entry.closed()) keeper_.wake(entry.declaration.id, is_new);
  co_return co_await take_in(node_, members_, entry);
}

}  // namespace tp
