#include "publish/recall.hpp"

#include "format/layout.hpp"
#include "format/step_index.hpp"
#include "ledger/messages.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kRecallPatience = 150ms;

Result<Digests> read_ending_digests(Store& store, const RunId& run, const Manifest& manifest) {
  const WholeStep& whole = *manifest.whole;
  const std::string key = layout::step_file(run, manifest.step, manifest.files[whole.index_file]);
  const Result<std::vector<Digest>> endings =
      store.read(key, whole.endings.offset, whole.endings.size).and_then([](const Buffer& section) {
        return decode_endings(section.span());
      });
  if (!endings) return fail(Code::kUnavailable, "cannot read the step's index: {}", endings.error().message);
  Digests digests;
  for (const Digest& ending : *endings) digests.emplace_hint(digests.end(), digests.size(), ending);
  return digests;
}

Result<Digests> read_digests(Store& store, const RunRef& run, StepIndex step) {
  const Declaration& declaration = run->declaration;
  const Result<std::optional<Manifest>> manifest = read_manifest(store, declaration, step);
  if (!manifest)
    return fail(Code::kUnavailable, "cannot read the published step: {}", manifest.error().message);
  if (!*manifest && declaration.writers > 0)
    return fail(Code::kConflict, "the step was published and then deleted");
  if (!*manifest)
    return fail(Code::kConflict, "step {} was published and then deleted", declaration.step_number(step));
  if ((*manifest)->whole) return read_ending_digests(store, declaration.id, **manifest);
  Digests digests;
  for (const FieldResult& field : (*manifest)->fields) {
    for (const StoredBlock& block : field.blocks) {
      if (const Result<Slot> slot = declaration.slot_of(step, field.field, block.block))
        digests[*slot] = block.digest;
    }
  }
  return digests;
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
  co_return co_await node.in_store(Lane::kControl, read_digests, run, step);
}

}  // namespace tp
