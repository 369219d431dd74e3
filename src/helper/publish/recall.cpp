#include "helper/publish/recall.hpp"

#include "common/format/layout.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "common/store/take_overs.hpp"
#include "helper/ledger/folder_copies.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {
namespace {

constexpr Duration kRecallPatience = 150ms;

// Otherwise the run's folder may only be away.
bool is_shown_to_be_published(Store& store, const RunId& run, StepIndex step) {
  return has_file(store, manifest_mark(run, step)) == true ||
         has_file(store, layout::manifest(run, step)) == true;
}

Result<Digests> read_digests(Store& store, const RunRef& run, StepIndex step) {
  const Declaration& declaration = run->declaration;
  Result<std::optional<Digests>> digests = read_step_digests(store, declaration, step);
  // A deletion may have come between the reads of its manifest and its index.
  if (!digests && is_damage(digests.error())) digests = read_step_digests(store, declaration, step);
  if (!digests && is_damage(digests.error()) && is_shown_to_be_published(store, declaration.id, step)) {
    return fail(Code::kConflict,
                "the step was published and is damaged, so nothing can be compared with it: {}",
                digests.error().message);
  }
  // Without the operator's word, the store that has the step may only be away.
  if (!digests && is_damage(digests.error()) && was_taken_over(store) == true &&
      has_step(store, declaration.id, step) == false) {
    return fail(Code::kConflict,
                "{} has published a step that the store has lacked since it was taken over. Use another run "
                "name, or close the run and bring it back from the backup with `tidepool restore`",
                to_string(declaration.id));
  }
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
