#include "helper/opener.hpp"

#include "helper/declare.hpp"
#include "ledger/placement.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr Duration kOpenTime = 3s;
constexpr Duration kFirstTurn = 400ms;  // The second is twice as long, and the third three times.
constexpr size_t kMostRuns = 100'000;

Result<> check_same(const Declaration& existing, const Declaration& offered) {
  const std::string difference = describe_difference(existing, offered);
  if (difference.empty()) return {};
  return fail(Code::kConflict, "run {} is already declared otherwise: {}", to_string(offered.id), difference);
}

// The members that a new ledger would get, and last this helper.
std::vector<Address> in_turn(const Node& node, const Declaration& declaration) {
  std::vector<Address> order;
  for (const Identity& helper : choose_members(node.directory, {.declaration = declaration}, {}))
    order.push_back(helper.address);
  if (std::ranges::count(order, node.self.address) == 0) order.push_back(node.self.address);
  return order;
}

}  // namespace

Opener::Opener(Node& node, Keeper& keeper) : node_(node), keeper_(keeper), changed_(node.loop) {
  node_.directory.observe([this] { changed_.notify(); });
  node_.rpc.serve<ArrangeRun>(Access::kPoolKey, [this](ArrangeRun request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
}

Opener::Verdict Opener::verdict(const Declaration& declaration, const Principal& who,
                                Instant deadline) const {
  const bool late = node_.loop.now() >= deadline;
  const Result<RunRef> run = node_.directory.writable_run(declaration.id, who);
  if (!run) return run.error().permanent() || late ? Verdict(run) : std::nullopt;
  if (const Result<> same = check_same((*run)->declaration, declaration); !same) return fail(same.error());
  return !(*run)->ledger.parked() || late ? Verdict(run) : std::nullopt;
}

Task<Result<RunRef>> Opener::open(Declaration declaration, Principal who) {
  const Instant deadline = node_.loop.now() + kOpenTime;
  for (;;) {
    if (Verdict reached = verdict(declaration, who, deadline)) co_return std::move(*reached);
    if (!node_.directory.loaded()) {
      co_await changed_.until(deadline);
    } else if (const auto [work, mine] = delegated_.try_emplace(declaration.id, node_.loop); !mine) {
      co_await work->second.until(deadline);
    } else {
      const ArrangeRun request{declaration, who.user};
      const Result<> done = co_await delegate(request, who, deadline);
      delegated_.extract(work).mapped().notify();
      if (!done) co_return fail(done.error());
    }
  }
}

void Opener::wake(const RunId& run) {
  const RunRef entry = node_.directory.run(run);
  if (entry && !node_.draining && !delegated_.contains(run)) scope_.spawn(reopen(entry));
}

Task<> Opener::reopen(RunRef run) {
  const Principal pool;
  co_await open(run->declaration, pool);
}

// Succeeds once there is a verdict, whichever it is.
Task<Result<>> Opener::delegate(const ArrangeRun& request, const Principal& who, Instant deadline) {
  const std::vector<Address> order = in_turn(node_, request.declaration);
  const auto answers = std::make_shared<std::vector<Result<Arranged>>>();
  Instant turn_ends = node_.loop.now();
  Result<> outcome;
  size_t asked = 0;
  size_t failed = 0;
  while (!verdict(request.declaration, who, deadline)) {
    if (asked < order.size() && node_.loop.now() >= turn_ends) {
      if (asked > 0) node_.count("opening_passed_on");
      node_.rpc.call(node_.peers.link(order[asked]), request, {.patience = 2 * kOpenTime},
                     [this, answers](Result<Arranged> answer) {
                       answers->push_back(std::move(answer));
                       changed_.notify();
                     });
      turn_ends = node_.loop.now() + kFirstTurn * static_cast<int64_t>(++asked);
    }
    co_await changed_.until(asked < order.size() ? std::min(turn_ends, deadline) : deadline);
    for (const Result<Arranged>& answer : std::exchange(*answers, {})) {
      if (answer && !answer->refusal) continue;
      if (answer) outcome = fail(Error{*answer->refusal, answer->message});
      ++failed;
      if (!outcome && (outcome.error().permanent() || failed == order.size())) co_return outcome;
      turn_ends = node_.loop.now();
    }
  }
  co_return node_.directory.run(request.declaration.id) ? Result<>() : outcome;
}

Task<> Opener::answer(ArrangeRun request, Caller caller) {
  Result<Declaration> declaration = normalize(std::move(request.declaration));
  if (!declaration) co_return caller.refuse(declaration.error());
  if (node_.draining) co_return caller.refuse({Code::kUnavailable, "the helper is draining"});
  const Principal who{request.user};
  const Result<RunRef> run = co_await arrange(std::move(*declaration), who);
  caller.reply(run ? Arranged{} : Arranged{run.error().code, run.error().message});
}

Task<Result<RunRef>> Opener::arrange(Declaration declaration, Principal who) {
  const Instant deadline = node_.loop.now() + kOpenTime;
  const RunId& id = declaration.id;
  for (bool declared = false, checked = false;;) {
    if (Verdict reached = verdict(declaration, who, deadline)) co_return std::move(*reached);
    if (const RunRef run = node_.directory.run(id)) {
      keeper_.wake(id);
      if (!declared && !std::exchange(checked, true)) {
        // The handover would fail likewise, but only the log would say why.
        const auto checking =
            node_.in_store(Lane::kControl, check_claim, id, node_.pool, run->ledger.generation);
        const std::optional<Result<Claimable>> claim = co_await checking.within(kFirstTurn);
        if (claim && !*claim && claim->error().code == Code::kConflict) co_return fail(claim->error());
        continue;
      }
    } else if (node_.directory.loaded() && !declared && declaring_.insert(id).second) {
      declared = true;
      const Result<> done = co_await declare(declaration, who);
      // Whoever else waits would only declare it again.
      while (done && !node_.directory.run(id) && node_.loop.now() < deadline)
        co_await changed_.until(deadline);
      declaring_.erase(id);
      if (done) continue;
      changed_.notify();
      co_return fail(done.error());
    }
    co_await changed_.until(deadline);
  }
}

// The store decides which declaration counts. etcd then tells every helper.
Task<Result<>> Opener::declare(Declaration declaration, Principal who) {
  if (node_.directory.runs().size() >= kMostRuns)
    co_return fail(Code::kInvalid, "the pool has reached its limit of {} runs", kMostRuns);
  const auto declaring = node_.in_store(Lane::kControl, declare_in_store, declaration, who, node_.pool);
  const std::optional<Result<Declared>> declared = co_await declaring.within(kOpenTime);
  if (!declared) co_return fail(Code::kUnavailable, "the store does not answer");
  if (!*declared) co_return fail(declared->error());
  if ((*declared)->closed) co_return fail(closed_error(declaration.id));
  if (const Result<> same = check_same((*declared)->info.declaration, declaration); !same) co_return same;
  const RunEntry entry{.declaration = declaration, .owner = (*declared)->info.owner};
  const Result<KvOutcome> outcome = co_await node_.transact(replace(entry));
  if (!outcome) co_return fail(Code::kUnavailable, "a new run needs etcd: {}", outcome.error().message);
  co_return Result<>();
}

}  // namespace tp
