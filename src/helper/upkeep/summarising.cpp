#include "helper/upkeep/summarising.hpp"

#include "common/format/layout.hpp"
#include "common/store/step_listing.hpp"
#include "helper/upkeep/source.hpp"
#include "results/reader/summaries.hpp"

namespace tp::upkeep {
namespace {

constexpr size_t kSummariesReadAtOnce = 8;  // Each has its step's pictures in memory.

bool lacks_a_shard(const Run& run, const Manifest& manifest) {
  if (run.store().shards().value_or(nullptr) == nullptr) return false;
  const Result<PartialListing> files =
      list_beside(run.store(), layout::step_folder(run.id(), manifest.step), manifest.files);
  return files && files->away;
}

// Nothing if the step needs none.
Result<std::optional<StoredSummary>> summary_at(const Run& run, const Source& source, StepIndex index,
                                                WithoutSummary otherwise) {
  const Result<std::optional<Step>> step = source.step(index);
  if (!step) return fail(step.error());
  if (!*step) return std::nullopt;
  Result<StoredSummary> summary = summarise(run, **step);
  if (summary) return std::move(*summary);
  const Error& error = summary.error();
  if (otherwise == WithoutSummary::kGoes &&
      (error.code == Code::kCorrupt || lacks_a_shard(run, (*step)->manifest())))
    return std::nullopt;
  if (error.code != Code::kNotFound) return fail(error);
  // Only the step's mark shows that a rival or `rm` has taken it.
  return Source::open(run)
      .and_then([&](const Source& now) { return now.step(index); })
      .and_then([&](const std::optional<Step>& still) -> Result<std::optional<StoredSummary>> {
        if (still) return fail(error);
        return std::nullopt;
      });
}

// Whoever deletes the run meanwhile may not see this file.
Result<> write_summaries(const Run& run, std::vector<StoredSummary> summaries, WithoutSummary otherwise) {
  if (summaries.empty()) return {};
  const Result<> added = add_summaries(run.store(), run.id(), std::move(summaries));
  if (!added && (added.error().code != Code::kNoSpace || otherwise == WithoutSummary::kStays)) return added;
  return run.deleted()
      .and_then([&](bool is_deleted) { return is_deleted ? remove_summary_files(run.store(), run.id()) : 0; })
      .map([](uint64_t /*freed*/) {});
}

}  // namespace

Result<> store_summaries(const Run& run, std::span<const StepRange> steps, WithoutSummary otherwise) {
  std::vector<StepIndex> indexes;
  for (const StepRange& range : steps) {
    for (StepIndex index = range.from; index < range.to; ++index) indexes.push_back(index);
  }
  if (indexes.empty()) return {};
  const Result<Source> source = Source::open(run);
  if (!source) return fail(source.error());
  std::vector<StoredSummary> batch;
  uint64_t size = 0;
  for (size_t first = 0; first < indexes.size(); first += kSummariesReadAtOnce) {
    std::vector<std::optional<StoredSummary>> found(std::min(kSummariesReadAtOnce, indexes.size() - first));
    Result<> done = run.store().overlap(found.size(), [&](size_t at) {
      return summary_at(run, *source, indexes[first + at], otherwise)
          .map([&](std::optional<StoredSummary>&& summary) { found[at] = std::move(summary); });
    });
    for (std::optional<StoredSummary>& summary : found) {
      if (!done || !summary) continue;
      size += batch.emplace_back(std::move(*summary)).size();
      if (size < kSummaryFileBytes) continue;
      done = write_summaries(run, std::exchange(batch, {}), otherwise);
      size = 0;
    }
    if (!done) return done;
  }
  return write_summaries(run, std::move(batch), otherwise);
}

}  // namespace tp::upkeep
