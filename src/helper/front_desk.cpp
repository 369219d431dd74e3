#include "helper/front_desk.hpp"

#include "async/heartbeat.hpp"
#include "helper/declare.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kOpenTime = 3s;
constexpr Duration kCommitTime = 1500ms;
constexpr size_t kMostRuns = 100'000;

Result<> check_same(const Declaration& existing, const Declaration& offered) {
  const std::string difference = describe_difference(existing, offered);
  if (difference.empty()) return {};
  return fail(Code::kConflict, "run {} is already declared otherwise: {}", to_string(offered.id), difference);
}

Opened describe_pool(const Directory& directory, const RunEntry& run) {
  Opened opened{.view = directory.view()};
  for (const auto& [id, other] : directory.runs()) {
    if (other->created < run.created) opened.first_group += group_count(other->declaration);
    if (!other->ledger.parked()) opened.crowd += other->declaration.slot_count();
  }
  opened.crowd /= std::max<size_t>(opened.view.size(), 1);
  return opened;
}

Result<Digest> published_digest(Store& store, const RunRef& run, StepIndex step, Slot slot) {
  const Declaration& declaration = run->declaration;
  const Result<std::optional<Manifest>> manifest = read_manifest(store, declaration, step);
  if (!manifest)
    return fail(Code::kUnavailable, "cannot read the published step: {}", manifest.error().message);
  if (!*manifest)
    return fail(Code::kConflict, "step {} was published and then deleted", declaration.step_number(step));
  const FieldBlock place = declaration.block_at(slot);
  for (const FieldResult& field : (*manifest)->fields) {
    const auto block = std::ranges::find(field.blocks, place.block, &StoredBlock::block);
    if (field.field == place.field && block != field.blocks.end()) return block->digest;
  }
  return fail(Code::kUnavailable, "the manifest lacks {}", describe_block(declaration, step, slot));
}

}  // namespace

FrontDesk::FrontDesk(Node& node, Keeper& keeper, Proposer& proposer, Intake& intake)
    : node_(node), keeper_(keeper), proposer_(proposer), intake_(intake), runs_changed_(node.loop) {
  node_.directory.observe([this] { runs_changed_.notify(); });
  node_.rpc.serve<GetView>(Access::kAnyKey, [this](GetView /*request*/, const Caller& caller) {
    node_.count("views_sent");
    caller.reply(node_.directory.view());
  });
  node_.rpc.serve<Open>(Access::kAnyKey, [this](Open request, const Caller& caller) {
    scope_.spawn(answer_open(std::move(request.declaration), caller));
  });
  node_.rpc.serve<Commit>(Access::kAnyKey, [this](Commit request, const Caller& caller) {
    scope_.spawn(answer_commit(std::move(request), caller));
  });
}

Task<> FrontDesk::answer_open(Declaration declaration, Caller caller) {
  Result<Declaration> normalized = normalize(std::move(declaration));
  if (!normalized) co_return caller.refuse(normalized.error());
  const Heartbeat heartbeat(node_.loop, caller, 2 * kHeartbeat);
  const Result<Opened> opened = co_await open(std::move(*normalized), caller.principal());
  caller.reply(opened);
}

Task<Result<Opened>> FrontDesk::open(Declaration declaration, Principal who) {
  const Directory& directory = node_.directory;
  const Instant deadline = node_.loop.now() + kOpenTime;
  const RunId& id = declaration.id;
  bool declared = false;
  for (;;) {
    const bool late = node_.loop.now() >= deadline;
    const Result<RunRef> run = directory.writable_run(id, who);
    if (run) {
      if (const Result<> same = check_same((*run)->declaration, declaration); !same)
        co_return fail(same.error());
      if (!(*run)->ledger.parked() || late) co_return describe_pool(directory, **run);
      keeper_.wake(id);
    } else if (run.error().permanent() || late) {
      co_return fail(run.error());
    } else if (directory.loaded() && !declared && declaring_.insert(id).second) {
      const Result<> done = co_await declare(declaration, who);
      declaring_.erase(id);
      declared = true;
      if (done) continue;
      runs_changed_.notify();
      co_return fail(done.error());
    }
    co_await runs_changed_.until(deadline);
  }
}

// The store decides which declaration counts. etcd then tells every helper.
Task<Result<>> FrontDesk::declare(Declaration declaration, Principal who) {
  if (node_.directory.runs().size() >= kMostRuns)
    co_return fail(Code::kInvalid, "the pool has reached its limit of {} runs", kMostRuns);
  const auto declaring = node_.in_store(Lane::kControl, declare_in_store, declaration, who);
  const std::optional<Result<Declared>> declared = co_await declaring.within(kOpenTime);
  if (!declared) co_return fail(Code::kUnavailable, "the store does not answer");
  if (!*declared) co_return fail(declared->error());
  if ((*declared)->closed) co_return fail(closed_error(declaration.id));
  if (const Result<> same = check_same((*declared)->info.declaration, declaration); !same) co_return same;
  const RunEntry entry{.declaration = declaration, .owner = (*declared)->info.owner};
  const Result<KvOutcome> outcome = co_await node_.transact(replace(entry));
  if (!outcome) co_return fail(Code::kUnavailable, "a new run needs etcd: {}", outcome.error().message);
  if (outcome->won) keeper_.wake(declaration.id, true);
  co_return Result<>();
}

Task<> FrontDesk::answer_commit(Commit request, Caller caller) {
  intake_.commit_began();
  const Result<Saved> saved = co_await commit(request, caller.principal());
  intake_.commit_ended();
  if (saved) node_.count("commits_saved");
  if (saved) intake_.forget(request.block, request.digest);
  caller.reply(saved);
}

Task<Result<Saved>> FrontDesk::commit(const Commit& request, Principal who) {
  const BlockName& block = request.block;
  const std::optional<Binding>& binding = request.staged.binding;
  const Result<RunRef> found = node_.directory.run_for(block.run, who);
  if (!found) co_return fail(found.error());
  const RunRef& run = *found;
  if (const Result<> valid = run->declaration.check_block(block.step, block.slot, {}); !valid)
    co_return fail(valid.error());
  if (request.staged.holders.size() > kMaxHolders ||
      (binding && (binding->digest != request.digest || binding->ballot.round > UINT32_MAX))) {
    co_return fail(Code::kInvalid, "the commit does not match what was staged");
  }
  Result<Decision> decision = Decision{Decision::Kind::kPublished, {}, block.step + 1};
  if (binding) {
    if (run->ledger.parked()) keeper_.wake(block.run, true);
    decision =
        co_await proposer_.commit(block, *binding, request.staged.holders, node_.loop.now() + kCommitTime);
    if (!decision) co_return fail(decision.error());
  }
  Result<Digest> saved = decision->binding.digest;
  if (decision->kind == Decision::Kind::kPublished) {
    node_.count("commit_answered_from_manifest");
    saved = co_await node_.in_store(Lane::kControl, published_digest, run, block.step, block.slot);
    if (!saved) co_return fail(saved.error());
  }
  if (*saved != request.digest) co_return fail(conflict_at(run->declaration, block.step, block.slot));
  co_return Saved{node_.directory.view_version(), decision->published};
}

}  // namespace tp
