// The first byte picks one stored form of a tiny whole step, and the rest takes its place: the pack's sum,
// the manifest, a file of attributes, or one of the three envelopes of the index's first section.
#include "common/format/step_index.hpp"
#include "common/store/lasting_attributes.hpp"
#include "fuzz/enveloped.hpp"
#include "publish/whole_samples.hpp"

namespace tp {
namespace {

void read_sections(const Manifest& manifest, const Buffer& index) {
  for (uint32_t field = 0; field < manifest.whole->fields.size(); ++field) {
    const FileRange& section = manifest.whole->fields[field].section;
    if (section.end() <= index.size())
      std::ignore = decode_index_section(manifest, field, index.span().subspan(section.offset, section.size));
  }
}

void assemble(const whole_samples::TinyStep& step, PartSum sum) {
  Result<StepDraft> draft = whole_samples::draft_of(step.run, step.entries, std::move(sum));
  if (!draft || draft->fault) return;
  const Buffer index = join(finish_index(draft->manifest, draft->index, "0.index"));
  if (check_manifest(step.run, draft->manifest)) read_sections(draft->manifest, index);
}

void read_with_envelope(const whole_samples::TinyStep& step, size_t position, const Buffer& envelope) {
  Buffers section;
  for (size_t at = step.draft.manifest.whole->fields[0].section.offset; section.size() < 3;) {
    section.push_back(
        step.index.slice(at, *envelope_size(FileKind::kStepIndex, step.index.span().subspan(at))));
    at += section.back().size();
  }
  section[position] = envelope;
  std::ignore = decode_index_section(step.draft.manifest, 0, join(section).span());
}

}  // namespace
}  // namespace tp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  static const whole_samples::TinyStep step;
  if (size == 0) return 0;
  const auto input = [&](FileKind kind) { return enveloped(kind, data + 1, size - 1); };
  if (data[0] == 3) {
    if (auto sum = decode_part_sum(input(FileKind::kPartSum).span(), step.headers))
      assemble(step, std::move(*sum));
  } else if (data[0] == 4) {
    if (const auto manifest = decode_manifest(step.run, input(FileKind::kManifest).span()))
      read_sections(*manifest, step.index);
  } else if (data[0] == 5) {
    std::ignore = decode_attribute_layer(9, input(FileKind::kAttributes).span());
    std::ignore = decode_attribute_value({"", "a"}, {.digest = digest_of_attribute({.text = "b"})},
                                         input(FileKind::kAttributeValue).span());
  } else {
    read_with_envelope(step, data[0] % 3, input(FileKind::kStepIndex));
  }
  return 0;
}
