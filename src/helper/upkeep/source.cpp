#include "helper/upkeep/source.hpp"

#include "common/format/layout.hpp"

namespace tp::upkeep {
namespace {

// A window's plan has several copies of those of several steps in memory.
constexpr uint64_t kMostAttributesOfAStep = 16 * kMaxAttributeBytes;

Result<std::shared_ptr<const Manifest>> published_manifest(Store& store, const Declaration& run,
                                                           StepIndex index) {
  Result<std::optional<Manifest>> manifest = read_manifest(store, run, index);
  if (!manifest && manifest.error().code == Code::kNotFound)
    return fail(Code::kCorrupt, "the store has lost {}", layout::manifest(run.id, index));
  if (!manifest) return fail(manifest.error());
  return *manifest ? std::make_shared<const Manifest>(std::move(**manifest)) : nullptr;
}

}  // namespace

Result<Source> Source::open(const Run& run) {
  Store& store = run.store();
  Source source(run);
  source.store_ = borrow_store(store);
  source.info_ = std::make_shared<const RunInfo>(run.info());
  source.attributes_ = std::make_shared<AttributeHistory>(store, run.id(), kMostAttributesOfAStep);
  Result<Marks> marks = read_marks(store, run.id());
  if (!marks) return fail(marks.error());
  const Result<StepRange> cleared = marks->has_intact ? StepRange{} : cleared_steps(store, run.info());
  if (!cleared) return fail(cleared.error());
  marks->add({&*cleared, 1});
  source.marks_ = std::move(*marks);
  const Result<StepIndex> unneeded = first_unneeded(store, run.declaration());
  if (!unneeded) return fail(unneeded.error());
  if (*unneeded == 0) return source;
  return published_manifest(store, run.declaration(), 0).map([&](const auto& first) {
    source.first_ = first;
    return source;
  });
}

Result<std::optional<Step>> Source::step(StepIndex index) const {
  if (marks_.cover(index)) return std::nullopt;
  return published_manifest(*store_, info_->declaration, index).map([&](const auto& own) {
    return own ? std::optional(Step(store_, info_, StepFields(info_, own, first_), attributes_))
               : std::nullopt;
  });
}

Result<std::optional<Step>> Source::described_step(StepIndex index) const {
  Result<std::optional<Step>> found = step(index);
  if (!found || !*found) return found;
  return (*found)->with_attributes().map([](const Step& described) { return std::optional(described); });
}

std::vector<OwnField> fields_in(const Step& step) {
  const StepFields& outline = step.outline();
  std::vector<OwnField> fields;
  for (const FieldSpec& field : step.declaration().fields) {
    for (const uint32_t id : outline.ids_of(field.name))
      fields.push_back({id, &outline.spec(id), &outline.entry(id)});
  }
  return fields;
}

Result<std::optional<uint64_t>> fingerprint_of(Store& store, const RunId& run, StepIndex step) {
  const Result<Buffer> head = store.read(layout::manifest(run, step), 0, kEnvelopeHeaderBytes);
  if (!head && head.error().code == Code::kNotFound) return std::nullopt;
  return head.map(
      [](const Buffer& bytes) { return std::optional(bytes.empty() ? 0 : checksum(bytes.span())); });
}

Result<StepIndex> find_published(Store& store, const RunId& run, StepIndex known) {
  if (known == 0) return count_published(store, run);
  bool overshot = false;
  for (StepIndex leap = 1; leap > 0; leap = overshot ? leap / 2 : leap * 2) {
    const Result<Buffer> head = store.read(layout::manifest(run, known + leap - 1), 0, 1);
    if (!head && head.error().code != Code::kNotFound) return fail(head.error());
    overshot |= !head;
    if (head) known += leap;
  }
  return known;
}

}  // namespace tp::upkeep
