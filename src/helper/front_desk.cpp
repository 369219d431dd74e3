#include "helper/front_desk.hpp"

#include "async/heartbeat.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kCommitTime = 1500ms;

Opened describe_pool(const Directory& directory, const RunEntry& run, Revision last_old) {
  Opened opened{.view = directory.view(), .crowd = directory.crowd()};
  for (const auto& [id, other] : directory.runs()) {
    if (other->created < run.created) opened.first_group += group_count(other->declaration);
    if (other->created > last_old && !other->closed) opened.new_blocks += other->declaration.slot_count();
  }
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

FrontDesk::FrontDesk(Node& node, Opener& opener, Proposer& proposer, Intake& intake)
    : node_(node), opener_(opener), proposer_(proposer), intake_(intake) {
  node_.directory.observe([this] { newcomers_.note(node_.loop.now(), node_.directory.revision()); });
  node_.rpc.serve<GetView>(Access::kAnyKey, [this](GetView /*request*/, const Caller& caller) {
    node_.count("views_sent");
    caller.reply(node_.directory.view());
  });
  node_.rpc.serve<IsOneFault>(Access::kAnyKey, [this](const IsOneFault& request, const Caller& caller) {
    caller.reply(is_one_fault(request));
  });
  node_.rpc.serve<Open>(Access::kAnyKey, [this](Open request, const Caller& caller) {
    scope_.spawn(answer_open(std::move(request.declaration), caller));
  });
  node_.rpc.serve<Commit>(Access::kAnyKey, [this](Commit request, const Caller& caller) {
    scope_.spawn(answer_commit(std::move(request), caller));
  });
}

// A helper that cannot reach etcd may be at a vacant address. But in a busy pool, silence there is more
// likely to mean lost packets.
bool FrontDesk::is_one_fault(const IsOneFault& question) const {
  const Directory& pool = node_.directory;
  const bool is_busy = intake_.gate().waiting() > 0 || intake_.gate().grace_ms() > 0;
  return pool.one_helper_has_had(question.first, question.second) || pool.is_vacant(question.second) ||
         (pool.is_vacant(question.first) && !is_busy);
}

Task<> FrontDesk::answer_open(Declaration declaration, Caller caller) {
  Result<Declaration> normalized = normalize(std::move(declaration));
  if (!normalized) co_return caller.refuse(normalized.error());
  const Heartbeat heartbeat(node_.loop, caller, 16 * kHeartbeat);
  const Result<RunRef> run = co_await opener_.open(std::move(*normalized), caller.principal());
  caller.reply(run.map([this](const RunRef& entry) {
    return describe_pool(node_.directory, *entry, newcomers_.last_old(node_.loop.now()));
  }));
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
  const Instant came = node_.loop.now();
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
  if (request.again && std::ranges::count(request.staged.holders, node_.self.incarnation) == 0)
    co_return fail(Code::kUnavailable, "the helper does not hold the block");
  Result<Decision> decision = Decision{Decision::Kind::kPublished, {}, block.step + 1};
  if (binding) {
    if (run->ledger.parked()) opener_.wake(block.run);
    decision = co_await proposer_.commit(block, *binding, request.staged.holders, came + kCommitTime);
    if (!decision) co_return fail(decision.error());
  }
  Result<Digest> saved = decision->binding.digest;
  if (decision->kind == Decision::Kind::kPublished) {
    node_.count("commit_answered_from_manifest");
    saved = co_await node_.in_store(Lane::kControl, published_digest, run, block.step, block.slot);
    if (!saved) co_return fail(saved.error());
  }
  if (*saved != request.digest) co_return fail(conflict_at(run->declaration, block.step, block.slot));
  const Directory& pool = node_.directory;
  Saved answer{pool.view_version(), decision->published, pool.crowd(), pool.ring().size()};
  answer.members_view = proposer_.members_view();
  describe_burst(request, run->declaration, came, answer);
  co_return answer;
}

void FrontDesk::describe_burst(const Commit& request, const Declaration& declaration, Instant came,
                               Saved& saved) {
  const uint64_t blocks = declaration.slot_count();
  const View& view = node_.directory.view();
  if (blocks < kLeastCrowdingRun || view.size() == 0) return;
  saved.machines = node_.directory.machines();
  const uint64_t open = saved.crowd * saved.helpers;
  // Ranks with an old view, or that have left another helper, would spoil the sample.
  if (!request.group || view.choice(*request.group, 0) != node_.self.address) {
    saved.burst = bursts_.recall(declaration.id, request.block.step, open, saved.machines);
    return;
  }
  const uint64_t stands_for = std::max<uint64_t>(group_size(declaration) * view.size(), blocks);
  saved.burst =
      bursts_.note({declaration.id, request.block.step, came - request.age_ms * 1ms, blocks, stands_for},
                   open, saved.machines);
}

}  // namespace tp
