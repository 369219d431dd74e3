#include "common/store/step_digests.hpp"

#include "common/format/layout.hpp"
#include "common/format/step_index.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

Result<Digests> digests_by_manifest(Store& store, const Declaration& declaration, const Manifest& manifest) {
  Digests digests;
  for (const FieldResult& field : manifest.fields) {
    for (const StoredBlock& block : field.blocks) {
      if (const Result<Slot> slot = declaration.slot_of(manifest.step, field.field, block.block))
        digests[*slot] = block.digest;
    }
  }
  if (!manifest.whole) return digests;
  const WholeStep& whole = *manifest.whole;
  const std::string key = layout::step_file(declaration.id, manifest.step, manifest.files[whole.index_file]);
  return store.read(key, whole.endings.offset, whole.endings.size)
      .and_then([](const Buffer& section) { return decode_endings(section.span()); })
      .map([&](const std::vector<Digest>& endings) {
        for (const Digest& ending : endings) digests.emplace_hint(digests.end(), digests.size(), ending);
        return std::move(digests);
      });
}

FileKind kind_of_digests(const Buffer& file) {
  return envelope_size(FileKind::kStepDigests, file.span()) ? FileKind::kStepDigests
                                                            : FileKind::kDigestsOfDeleted;
}

}  // namespace

Result<std::optional<Digests>> read_step_digests(Store& store, const Declaration& declaration,
                                                 StepIndex step) {
  const Result<std::optional<Manifest>> manifest = read_manifest(store, declaration, step);
  if (!manifest) return fail(manifest.error());
  Result<Digests> digests =
      *manifest ? digests_by_manifest(store, declaration, **manifest)
                : store.read_all(layout::digests(declaration.id, step)).and_then([](const Buffer& bytes) {
                    return unwrap<Digests>(kind_of_digests(bytes), bytes.span());
                  });
  if (digests) return std::move(*digests);
  if (!*manifest && is_damage(digests.error())) return std::nullopt;
  return fail(digests.error());
}

Result<> keep_step_digests(Store& store, const Declaration& declaration, StepIndex step) {
  const Result<> kept =
      read_manifest(store, declaration, step).and_then([&](const std::optional<Manifest>& manifest) {
        if (!manifest || manifest->files.empty()) return Result<>();
        return digests_by_manifest(store, declaration, *manifest).and_then([&](const Digests& digests) {
          return create_lasting_file(store, declaration.id, layout::digests(declaration.id, step),
                                     wrap(FileKind::kDigestsOfDeleted, digests));
        });
      });
  return !kept && is_damage(kept.error()) ? Result<>() : kept;
}

Result<StepIndex> thinned_without_receipts(Store& store, const RunId& run) {
  return list_numbered(store, layout::digest_folder(run))
      .and_then([&](const auto& sizes) -> Result<StepIndex> {
        if (sizes.empty()) return 0;
        const StepIndex last = sizes.rbegin()->first;
        return store.read(layout::digests(run, last), 0, kEnvelopeHeaderBytes).map([&](const Buffer& header) {
          return kind_of_digests(header) == FileKind::kStepDigests ? last + 1 : 0;
        });
      });
}

}  // namespace tp
