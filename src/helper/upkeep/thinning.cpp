#include "helper/upkeep/thinning.hpp"

#include <cmath>

#include "common/store/step_digests.hpp"
#include "results/reader/removal.hpp"

namespace tp::upkeep {
namespace {

// In a store that has no room even for the digests, making room comes first.
Result<Removed> delete_steps(const Run& run, const StepRange& steps, bool are_oldest) {
  const Result<> kept = run.store().overlap(steps.to - steps.from, [&](size_t at) {
    return keep_step_digests(run.store(), run.declaration(), steps.from + at);
  });
  if (!kept && kept.error().code != Code::kNoSpace) return fail(kept.error());
  return remove_published(run, steps, are_oldest);
}

Result<bool> may_drop(const Step& step, std::map<uint32_t, Series>& series) {
  for (const OwnField& field : fields_in(step)) {
    if (field.entry->manifest != &step.manifest()) continue;
    if (!field.spec->over_time.drops_snapshots) return false;
    for (const uint32_t length : field.spec->over_time.windows) {
      if (length == 0) continue;
      if (!series.contains(length)) return false;
      Result<bool> has = series.at(length).has_results(step.manifest().step, *field.spec, field.entry->level);
      if (!has || !*has) return has;
    }
  }
  return true;
}

int64_t expires_at(const Expiry& rule, int64_t published_unix_ms) {
  return std::min(published_unix_ms, INT64_MAX / 2) +
         static_cast<int64_t>(std::ceil(1000 * rule.after_seconds));
}

// The oldest of the last `count` steps that are there, and have a field due.
Result<StepIndex> oldest_to_keep(const Run& run, StepIndex published, uint64_t count) {
  if (count == 0 || count >= published) return count == 0 ? published : 0;
  return read_marks(run.store(), run.id()).map([&](const Marks& marks) {
    StepIndex step = published;
    for (uint64_t left = count; left > 0 && step > 0;) {
      --step;
      if (!marks.cover(step) && run.declaration().blocks_in(step) > 0) --left;
    }
    return step;
  });
}

}  // namespace

Result<Thinned> drop_snapshots(const Run& run, std::map<uint32_t, Series>& series, StepIndex end,
                               UpkeepNote& note) {
  if (note.dropped >= end) return {};
  const Result<Source> source = Source::open(run);
  if (!source) return fail(source.error());
  if (source->has_static_fields()) note.dropped = std::max<StepIndex>(note.dropped, 1);
  const StepIndex stop = std::min(end, note.dropped + kMostStepsInAVisit);
  Thinned thinned{.has_more = stop < end};
  for (StepIndex index = note.dropped; index <= stop; ++index) {
    const Result<bool> goes =
        index == stop ? false : source->step(index).and_then([&](const std::optional<Step>& step) {
          return step ? may_drop(*step, series) : true;
        });
    if (!goes && !is_damage(goes.error())) return fail(goes.error());
    if (goes.value_or(false)) continue;
    const Result<Removed> removed = delete_steps(run, {note.dropped, index}, false);
    if (!removed) return fail(removed.error());
    thinned.steps += removed->steps;
    note.dropped = std::min(index + 1, stop);
  }
  return thinned;
}

Result<Thinned> expire_steps(const Run& run, const Expiry& rule, const Horizon& now, UpkeepNote& note) {
  const Result<StepIndex> kept = oldest_to_keep(run, now.counted, rule.keep_last);
  if (!kept) return fail(kept.error());
  const StepIndex end = std::min(now.needed, *kept);
  if (note.expired >= end) return {};
  const StepIndex stop = std::min(end, note.expired + kMostStepsInAVisit);
  Thinned thinned;
  StepIndex old = rule.after_seconds > 0 ? note.expired : stop;
  for (StepIndex index = old; index < stop && !thinned.due_unix_ms; ++index) {
    const Result<std::optional<Manifest>> manifest = read_unchecked_manifest(run.store(), run.id(), index);
    if (!manifest && !is_damage(manifest.error())) return fail(manifest.error());
    if (!manifest) continue;  // Only a later step can show that it is old.
    if (!*manifest) {
      old += old == index ? 1 : 0;
      continue;
    }
    const int64_t due = expires_at(rule, (*manifest)->published_unix_ms);
    if (due > now.unix_ms) thinned.due_unix_ms = due;
    if (due <= now.unix_ms) old = index + 1;
  }
  if (old == note.expired) return thinned;
  const Result<Removed> removed =
      first_unneeded(run.store(), run.declaration()).and_then([&](StepIndex first) {
        return delete_steps(run, {std::max(first, note.expired), old}, true);
      });
  if (!removed || removed->unrecorded) return fail(removed ? *removed->unrecorded : removed.error());
  note.expired = old;
  return Thinned{removed->steps, old == stop && stop < end, thinned.due_unix_ms};
}

Result<Thinned> expire_run(const Run& run, const Expiry& rule, int64_t unix_ms, UpkeepNote& note) {
  const int64_t due = expires_at(rule, note.ended_unix_ms.emplace(note.ended_unix_ms.value_or(unix_ms)));
  if (due > unix_ms) return Thinned{.due_unix_ms = due};
  // Not a namesake that has come since the visit began.
  return read_run_info(run.store(), run.id())
      .and_then([&](const RunInfo& /*same*/) { return read_newest_snapshot(run.store(), run.id()); })
      .and_then([&](const StoredSnapshot& last) {
        return last.snapshot.blocks.empty() ? remove_run(run) : Removed();
      })
      .map([](const Removed& rest) { return Thinned{rest.steps}; });
}

}  // namespace tp::upkeep
