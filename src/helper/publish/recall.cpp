#include "helper/publish/recall.hpp"

#include "helper/ledger/messages.hpp"

namespace tp {
namespace {

constexpr Duration kRecallPatience = 150ms;

Result<Digests> read_digests(Store& store, const RunRef& run, StepIndex step) {
  const Declaration& declaration = run->declaration;
  Result<std::optional<Digests>> digests = read_step_digests(store, declaration, step);
  if (!digests)
    return fail(Code::kUnavailable, "cannot read the published step: {}", digests.error().message);
  if (*digests) return std::move(**digests);
  if (declaration.writers > 0) return fail(Code::kConflict, "the step was published and then deleted");
  return fail(Code::kConflict, "step {} was published and then deleted", declaration.step_number(step));
}

}  // namespace

Task<Result<Digests>> recall_digests(Node& node, RunRef run, StepIndex step, std::vector<Slot> slots) {
  const RunRef newest = node.directory.run(run->declaration.id);
  const Epoch ledger = (newest ? newest : run)->ledger;
  const Inbox<Answer<Recall::Reply>> answers(node.loop);
  const Recall request{{run->declaration.id, step}, std::move(slots)};
  for (const Identity& member : ledger.members) node.ask(member.address, request, kRecallPatience, answers);
  for (size_t awaited = ledger.members.size(); awaited > 0; --awaited) {
    const Answer<Recall::Reply> answer = co_await answers;
    if (!answer.result || answer.result->size() != request.slots.size()) continue;
    Digests digests;
    for (const auto& [slot, digest] : *answer.result) digests[slot] = digest;
    node.count("commit_answered_from_memory");
    co_return digests;
  }
  node.count("commit_answered_from_manifest");
  Result<Digests> stored = co_await node.in_store(Lane::kControl, read_digests, run, step);
  // In a slow store this answer comes too late, and so would that to every retry.
  if (stored && stored->size() <= DigestMemory::kWidestStep) {
    Recall news{request.step};
    for (const auto& [slot, digest] : *stored) news.read.push_back({slot, digest});
    for (const Identity& member : ledger.members) node.ask(member.address, news, kRecallPatience, answers);
  }
  co_return stored;
}

}  // namespace tp
