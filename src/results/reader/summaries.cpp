#include "results/reader/summaries.hpp"

#include "common/format/layout.hpp"
#include "common/store/upkeep_files.hpp"

namespace tp {
namespace {

// Without the static fields that it takes from the run's first step.
Result<std::vector<const FieldResult*>> load_own_fields(const Step& step) {
  std::vector<uint32_t> ids;
  for (const FieldSpec& field : step.declaration().fields) {
    for (const uint32_t id : step.outline().ids_of(field.name)) {
      if (step.outline().entry(id).manifest == &step.manifest()) ids.push_back(id);
    }
  }
  return step.load(ids);
}

Manifest without_values(const Manifest& manifest) {
  Manifest bare{manifest.step, manifest.label, manifest.published_unix_ms, {}, {}, manifest.whole};
  bare.fields.resize(bare.whole ? bare.whole->fields.size() : manifest.fields.size());
  for (size_t at = 0; bare.whole && at < bare.fields.size(); ++at) bare.whole->fields[at].stored_bytes = 0;
  return bare;
}

bool are_possible_figures(const FieldResult& result, Dtype dtype) {
  const auto fits = [&](const Stats& stats) { return stats_fit(stats, dtype, cells_counted(stats)); };
  const auto has_a_name = [](const Attachment& attachment) { return layout::is_file_name(attachment.name); };
  return result.blocks.empty() && fits(result.stats) && (!result.recount || fits(*result.recount)) &&
         std::ranges::all_of(result.attachments, has_a_name);
}

Result<std::optional<StoredSummary>> find_summary(const Run& run, StepIndex index, SummaryParts parts) {
  std::optional<StoredSummary> found;
  return read_summaries(run.store(), run.id(), {index, index + 1}, parts,
                        [&](StoredSummary summary) {
                          found = std::move(summary);
                          return Result<>();
                        })
      .map([&] { return std::move(found); });
}

}  // namespace

Result<StoredSummary> summarise(const Run& run, const Step& step) {
  const Result<std::vector<const FieldResult*>> fields = load_own_fields(step);
  if (!fields) return fail(fields.error());
  Manifest bare = without_values(step.manifest());
  Buffers attachments;
  uint64_t size = 0;
  for (const FieldResult* field : *fields) {
    FieldResult& kept = bare.fields[step.outline().entry(field->field).position];
    kept = {field->field,  {}, field->stats, field->error, field->analysis_json, field->attachments,
            field->recount};
    for (Attachment& attachment : kept.attachments) {
      const Result<Buffer> bytes = step.attachment(*field, attachment.name);
      if (!bytes) return fail(bytes.error());
      attachment.file = 0;
      attachment.offset = std::exchange(size, size + bytes->size());
      attachments.push_back(*bytes);
    }
  }
  const Buffer figures = wrap(FileKind::kSummary, bare);
  // The step must not go for a summary that no reader would take.
  return decode_summary(run.declaration(), figures.span())
      .and_then([&](const Manifest& /*readable*/) {
        return true_date(run.store(), run.id(), bare.step, bare.published_unix_ms);
      })
      .map([&](int64_t date) {
        return StoredSummary{bare.step, date, figures, join(attachments)};
      });
}

Result<Manifest> decode_summary(const Declaration& declaration, ByteSpan figures) {
  Result<Manifest> bare = unwrap<Manifest>(FileKind::kSummary, figures);
  if (!bare) return bare;
  const std::optional<WholeStep>& whole = bare->whole;
  bool is_sound = whole.has_value() == (declaration.writers > 0) &&
                  (!whole || (check_whole_step(*whole) && whole->fields.size() == bare->fields.size()));
  for (size_t at = 0; is_sound && at < bare->fields.size(); ++at) {
    const FieldResult& result = bare->fields[at];
    is_sound =
        (whole || result.field < declaration.fields.size()) &&
        are_possible_figures(
            result, (whole ? whole->forms[whole->fields[at].form] : declaration.fields[result.field]).dtype);
  }
  return is_sound ? bare
                  : fail(Code::kCorrupt, "a summary does not fit the declaration of {}",
                         to_string(declaration.id));
}

// Its file may have been taken into another by the time that an attachment is wanted.
Result<Step> open_summary(const Run& run, const StoredSummary& summary) {
  const auto read_attachments = [run, index = summary.step]() -> Result<Buffer> {
    const Result<std::optional<StoredSummary>> now = find_summary(run, index, SummaryParts::kAll);
    if (now && !*now) return fail(Code::kNotFound, "the step's summary has been deleted");
    return now.map([](const std::optional<StoredSummary>& found) { return found->attachments; });
  };
  return decode_summary(run.declaration(), summary.figures.span())
      .and_then([&](Manifest&& bare) -> Result<Step> {
        if (bare.step != summary.step)
          return fail(Code::kCorrupt, "a summary of {} is another step's", to_string(run.id()));
        return run.step_without_values(std::move(bare), read_attachments);
      });
}

Result<std::optional<Step>> stored_summary(const Run& run, StepIndex index) {
  const Result<std::optional<StoredSummary>> found = find_summary(run, index, SummaryParts::kFigures);
  if (!found) return fail(found.error());
  if (!*found) return std::nullopt;
  return open_summary(run, **found).map([](const Step& step) { return std::optional(step); });
}

// In this order, since a summary is written before its step goes.
Result<Step> step_or_summary(const Run& run, int64_t number) {
  Result<Step> step = run.step(number).and_then([](const Step& there) {
    return load_own_fields(there).map([&](const auto& /*fields*/) { return there; });
  });
  if (step || step.error().code != Code::kNotFound) return step;
  return run.numbering()
      .index_of(number)
      .and_then([&](StepIndex index) { return stored_summary(run, index); })
      .and_then([&](const std::optional<Step>& summary) { return summary ? *summary : step; });
}

Result<> check_summaries(const Run& run) {
  return read_summaries(
      run.store(), run.id(), {0, kMaxSteps}, SummaryParts::kAll, [&](const StoredSummary& summary) {
        return decode_summary(run.declaration(), summary.figures.span()).map([](const Manifest& /*sound*/) {
        });
      });
}

}  // namespace tp
