#include "helper/upkeep/visit.hpp"

#include "helper/upkeep/derived_plan.hpp"
#include "helper/upkeep/keep_if.hpp"
#include "helper/upkeep/outputs.hpp"
#include "helper/upkeep/summarising.hpp"
#include "helper/upkeep/window_step.hpp"
#include "results/reader/decisions.hpp"
#include "results/reader/summary_files.hpp"
#include "results/reader/unpublished.hpp"

namespace tp::upkeep {
namespace {

bool goes_by_age(const Rules& rules) {
  return std::ranges::any_of(rules, [](const Expiry& rule) { return rule.after_seconds > 0; });
}

}  // namespace

void Visit::begin() {
  if (!went_well(open_run()) || !run_) return;
  if (!went_well(check_note())) return run_.reset();
  if (!run_->declaration().derived.empty()) note_.windows.try_emplace(kDerivedSeries);
  const StepIndex scanned = note_.scanned;
  went_well(scan());
  if (note_.scanned > scanned) {
    const auto last = fingerprint_of(run_->store(), run_->id(), note_.scanned - 1);
    if (!went_well(last)) return run_.reset();
    note_.fingerprint = last->value_or(0);
  }
  Result<WindowsHomes> homes = read_windows_homes(run_->store(), run_->id());
  if (!went_well(homes)) return run_.reset();
  // The steps that asked for them may all be gone.
  for (const auto& [length, of_length] : *homes) note_.windows.try_emplace(length);
  for (auto& [length, progress] : note_.windows) {
    Series series(store_, *run_, length, progress, std::move((*homes)[length]));
    const Result<bool> is_open = series.open(!is_deleted_, std::max(note_.dropped, note_.expired), old_);
    if (is_open == false) undecided_ = length;
    if (went_well(is_open) && *is_open) series_.emplace(length, std::move(series));
  }
}

Result<> Visit::open_run() {
  Result<UpkeepNote> note =
      store_.read_all(key_).and_then([](const Buffer& bytes) { return decode_upkeep_note(bytes.span()); });
  if (note) saved_ = serialize(*note);
  if (!note && named_ && is_damage(note.error())) note = UpkeepNote{*named_};
  report_.is_over = !note && note.error().code == Code::kNotFound;
  if (!note) return report_.is_over ? Result<>() : fail(note.error());
  note_ = std::move(*note);
  report_.run = to_string(note_.run);
  Result<RunInfo> info = read_run_info(store_, note_.run);
  if (!info && info.error().code == Code::kNotFound) return let_go();
  return info.map([&](const RunInfo& found) { run_ = borrow_run(store_, found); });
}

// The note is outside the run's folder, which may have been replaced by a copy with other steps.
Result<> Visit::check_note() {
  if (note_.scanned == 0) return {};
  return fingerprint_of(run_->store(), run_->id(), note_.scanned - 1).map([&](std::optional<uint64_t> last) {
    if (!last || (*last != 0 && note_.fingerprint != 0 && *last != note_.fingerprint)) note_ = {note_.run};
  });
}

// Its folder has all that a later note needs. If it has only been renamed, it gets that at once.
Result<> Visit::let_go() {
  const Result<std::vector<RunInfo>> others = list_runs(store_, note_.run.name);
  if (!others && !is_damage(others.error())) return fail(others.error());
  Result<> done;
  for (const RunInfo& other : others.value_or(std::vector<RunInfo>())) {
    const RunId id = without_uid_in_name(other.declaration.id);
    if (id == note_.run) return fail(Code::kUnavailable, "its folder was away a moment ago");
    if (done && id.uid == note_.run.uid) done = enlist_for_upkeep(store_, id);
  }
  return done.and_then([&] { return settle_deeds_of_run(store_, note_.run); })
      .and_then([&](const auto& /*deeds*/) { return store_.remove(key_); })
      .map([&] { report_.is_over = true; });
}

Result<> Visit::scan() {
  Store& store = run_->store();
  const RunId& id = run_->id();
  const Result<bool> closed = run_->closed();  // First, so that no step comes after the count.
  const Result<bool> deleted = closed == true ? run_->deleted() : closed;
  if (!deleted) return fail(deleted.error());
  report_.is_open = !*closed;
  has_all_steps_ = is_deleted_ = *deleted;
  if (is_deleted_) return {};
  const Result<std::optional<Closing>> closing = *closed ? read_closing(store, id) : std::nullopt;
  if (!closing) return fail(closing.error());
  const Result<StepIndex> published =
      find_published(store, id, std::max(note_.scanned, closing->value_or(Closing()).published));
  if (!published) return fail(published.error());
  if (run_->declaration().writers == 0) {
    note_wishes(run_->declaration().fields, 0);
    note_.scanned = *published;
  }
  if (Result<> read = note_.scanned < *published ? scan_whole_steps(*published) : Result<>(); !read)
    return read;
  if (*closed && note_.scanned == *published && note_.scanned > 0 && !note_.ended_unix_ms) {
    const Result<std::optional<Manifest>> last = read_unchecked_manifest(store, id, note_.scanned - 1);
    if (!last && !is_damage(last.error())) return fail(last.error());
    if (last && *last) note_.ended_unix_ms = (*last)->published_unix_ms;
  }
  has_all_steps_ = *closed && note_.scanned == *published;
  return {};
}

// It stops before a damaged step, which may ask for any window.
Result<> Visit::scan_whole_steps(StepIndex published) {
  const Result<Source> source = Source::open(*run_);
  if (!source) return fail(source.error());
  std::vector<Result<std::vector<FieldSpec>>> forms(std::min(published - note_.scanned, kMostStepsInAVisit));
  Result<> read = store_.overlap(forms.size(), [&](size_t at) {
    forms[at] = source->step(note_.scanned + at).map([](const std::optional<Step>& step) {
      return step ? step->manifest().whole->forms : std::vector<FieldSpec>();
    });
    return forms[at] || is_damage(forms[at].error()) ? Result<>() : fail(forms[at].error());
  });
  for (auto of_step = forms.begin(); read && of_step != forms.end(); ++of_step)
    read = of_step->map([&](const std::vector<FieldSpec>& fields) { note_wishes(fields, note_.scanned++); });
  return read;
}

void Visit::note_wishes(std::span<const FieldSpec> fields, StepIndex step) {
  for (const FieldSpec& field : fields) {
    note_.has_drops |= field.over_time.drops_snapshots;
    for (const uint32_t length : field.over_time.windows) {
      if (length > 0) note_.windows.try_emplace(length, WindowProgress{step / length});
    }
  }
}

// The series that is furthest behind comes first, so that none fills every visit and holds up the others.
const WindowPlan* Visit::next_window() {
  std::vector<uint32_t> lengths;
  for (const auto& [length, series] : series_) {
    if (!is_deleted_ && !stalled_.contains(length)) lengths.push_back(length);
  }
  std::ranges::sort(lengths, {}, [&](uint32_t length) {
    return std::pair(note_.windows.at(length).next * steps_in_window(length), ~steps_in_window(length));
  });
  for (const uint32_t length : lengths) {
    planned_ = length;
    Series& series = series_.at(length);
    Result<std::optional<WindowPlan>> plan = series.plan_next(note_.scanned, has_all_steps_);
    if (!plan && plan.error().code == Code::kNotFound)  // A step was deleted as it was read.
      plan = series.plan_next(note_.scanned, has_all_steps_);
    if (!went_well(plan)) stalled_.insert(planned_);
    if (plan && *plan) return &plan_.emplace(std::move(**plan));
  }
  return nullptr;
}

void Visit::publish(Result<WindowResult> result, const TimeOfDay& now) {
  const Result<bool> done = std::move(result).and_then([&](WindowResult&& all) {
    return with_a_second_clock(store_, now).and_then([&](const TimeOfDay& time) {
      return publish_window(store_, *plan_, std::move(all), time.latest_unix_ms);
    });
  });
  if (done == true) {
    ++report_.windows;
    return;
  }
  if (done) {  // The next visit finds out who has stopped it.
    report_.has_moved = true;
    stalled_.insert(planned_);
    return;
  }
  // It is no problem if a rival has published the window meanwhile, or `rm` has taken some of its steps.
  const Result<std::optional<WindowPlan>> next =
      series_.at(planned_).plan_next(note_.scanned, has_all_steps_);
  if (next && (!*next || (*next)->name.index != plan_->name.index || (*next)->steps_of != plan_->steps_of ||
               (*next)->derived.size() != plan_->derived.size())) {
    report_.has_moved = true;
    return;
  }
  went_well(done);
  stalled_.insert(planned_);
}

bool Visit::has_ended(uint32_t length) const {
  return series_.contains(length) && series_.at(length).is_closed();
}

// Its derived step must be published.
Result<StepFacts::Content> Visit::content_by_condition(const Step& step) {
  const auto find_derived = [&] { return series_.at(kDerivedSeries).window_of(step.manifest().step); };
  return judge_step(step, find_derived).map([&](const Judgement& judgement) {
    if (report_.doubt.empty() && !judgement.doubt.empty()) {
      report_.doubt = fmt::format("step {} is kept, since {}", step.number(), judgement.doubt);
      note_.doubted = step.manifest().step;
    }
    return judgement.keeps ? StepFacts::Content::kLasting : StepFacts::Content::kSnapshots;
  });
}

// A step waits for a window that it does not ask for too, unless that will never come.
Result<StepFacts> Visit::facts_of(const Step& step) {
  using Content = StepFacts::Content;
  const StepIndex index = step.manifest().step;
  const auto is_pending = [&](uint32_t length) {
    return !series_.contains(length) || index / steps_in_window(length) >= note_.windows.at(length).next;
  };
  const bool has_writers = step.manifest().whole && !is_name_of_windows(note_.run.name);
  StepFacts facts{.content = has_writers ? Content::kEmpty : Content::kNothing,
                  .published_unix_ms = step.manifest().published_unix_ms};
  for (const auto& [length, progress] : note_.windows) {
    if (is_pending(length) && (length == kDerivedSeries || !has_ended(length)))
      facts.windows = StepFacts::Windows::kPending;
  }
  std::vector<OwnField> fields = fields_in(step);
  std::erase_if(fields, [&](const OwnField& field) { return field.spec->is_static && index > 0; });
  for (const OwnField& field : fields) {
    const OverTime& wish = field.spec->over_time;
    const bool may_go = wish.drops_snapshots && !field.spec->is_static;
    facts.content = std::max(facts.content, may_go ? Content::kSnapshots : Content::kLasting);
    if (std::ranges::any_of(wish.windows, [&](uint32_t length) { return length > 0 && is_pending(length); }))
      facts.windows = StepFacts::Windows::kPending;
  }
  const auto is_static = [](const OwnField& field) { return field.spec->is_static; };
  if (!run_->declaration().keep_if.empty() && std::ranges::none_of(fields, is_static)) {
    const Result<Content> content = note_.windows.contains(kDerivedSeries) && is_pending(kDerivedSeries)
                                        ? Content::kSnapshots
                                        : content_by_condition(step);
    if (!content) return fail(content.error());
    facts.content = *content;
  }
  if (facts.content != Content::kSnapshots || facts.windows == StepFacts::Windows::kPending) return facts;
  return look_up_results(step, fields).map([&](StepFacts::Windows found) {
    facts.windows = found;
    return facts;
  });
}

Result<StepFacts::Windows> Visit::look_up_results(const Step& step, std::span<const OwnField> fields) {
  Result<StepFacts::Windows> worst = StepFacts::Windows::kAveraged;
  const auto look_up = [&](uint32_t length, const std::vector<std::string>& results, uint32_t level) {
    worst = worst.and_then([&](StepFacts::Windows so_far) {
      return series_.at(length)
          .look_up(step.manifest().step, results, level)
          .map([&](StepFacts::Windows found) { return std::max(so_far, found); });
    });
  };
  for (const OwnField& field : fields) {
    for (size_t each = 0; each < kStatisticNames.size(); ++each) {
      if (const uint32_t length = field.spec->over_time.windows[each]; length > 0)
        look_up(length, {output_name(*field.spec, static_cast<Statistic>(each))}, field.entry->level);
    }
  }
  if (const std::vector<std::string> derived = derived_from(step); !derived.empty())
    look_up(kDerivedSeries, derived, 0);
  return worst;
}

Result<Rules> Visit::read_rules() const {
  return expiry_of_run(run_->store(), run_->declaration()).and_then([&](const RunRule& own) {
    return expiry_of_user(store_, run_->info().owner).map([&](const Expiry& owners) {
      return Rules{own.expiry, owners};
    });
  });
}

Thinning Visit::decide(const Rules& rules, const TimeOfDay& now) {
  std::optional<Result<Source>> source;
  bool is_overtaken = false;
  std::map<StepIndex, std::optional<StepFacts>> known;
  const auto look_at = [&](StepIndex index) {
    const auto [entry, is_new] = known.try_emplace(index);
    if (!is_new) return entry->second;
    if (!source) source = Source::open(*run_);
    const Result<StepFacts> facts =
        source->and_then([&](const Source& steps) { return steps.step(index); })
            .and_then([&](const std::optional<Step>& step) { return step ? facts_of(*step) : StepFacts(); });
    if (!facts && facts.error().code == Code::kNotFound) {
      is_overtaken = true;  // It or its derived step was deleted as it was read.
    } else if (went_well(facts)) {
      entry->second = *facts;
    }
    return entry->second;
  };
  const auto date_of = [&](StepIndex index, int64_t of_manifest) {
    const Result<int64_t> date = true_date(run_->store(), run_->id(), index, of_manifest);
    return went_well(date) ? std::optional(*date) : std::nullopt;
  };
  if (note_.doubted && *note_.doubted < note_.scanned)
    look_at(*note_.doubted);  // So that each report has the cause.
  RunFacts facts{rules, now, look_at, date_of, !run_->declaration().keep_if.empty()};
  if (goes_by_age(rules)) {
    auto dates = oldest_summary_dates(run_->store(), run_->id());
    if (went_well(dates)) facts.summary_dates = std::move(*dates);
  }
  Thinning thinning = decide_thinning(note_, facts);
  // New summaries, and those after the oldest, may be due as well.
  const bool has_more_summaries =
      thinning.forgotten > 0 ||
      (goes_by_age(rules) && !(thinning.drops.empty() && thinning.outnumbered.empty()));
  thinning.has_more |= is_overtaken || has_more_summaries;
  report_.has_moved |= is_overtaken;
  return thinning;
}

// False if the next visit must look again.
Result<bool> Visit::expire(const Rules& rules, uint8_t kind, const StepRange& steps) {
  const auto are_the_same = [&] { return read_rules().map([&](const Rules& now) { return now == rules; }); };
  const Result<std::optional<Removed>> removed =
      do_if(store_, {kind, run_->id(), run_->info().owner, steps}, are_the_same);
  if (!removed) return fail(removed.error());
  if (!*removed) {
    report_.has_moved = true;
    report_.is_over = false;
    return false;
  }
  if ((*removed)->unrecorded) return fail(*(*removed)->unrecorded);
  report_.deleted += (*removed)->steps;
  return true;
}

void Visit::come_back_at(int64_t unix_ms, const TimeOfDay& now) {
  report_.is_over = false;
  // While clocks differ, the one that is behind may be put right at any time.
  const int64_t most = now.latest_unix_ms > now.earliest_unix_ms ? kLongestDoubtMs : INT64_MAX;
  report_.due_in_ms = std::min(most, unix_ms - now.earliest_unix_ms);
}

void Visit::drop(const Thinning& thinning) {
  const bool has_condition = !run_->declaration().keep_if.empty();
  if (!went_well(store_summaries(*run_, thinning.drops,
                                 has_condition ? WithoutSummary::kStays : WithoutSummary::kGoes)))
    return;
  // A full store must get its room all the same. A follower then takes the steps for expired.
  const Result<> marked =
      thinning.drops.empty() ? Result<>() : mark_dropped(run_->store(), run_->id(), thinning.drops);
  if (!marked && marked.error().code != Code::kNoSpace && !went_well(marked)) return;
  if (const Result<Removed> dropped = remove_published(*run_, thinning.drops, false); went_well(dropped)) {
    report_.deleted += dropped->steps;
    if (went_well(dropped->unrecorded ? fail(*dropped->unrecorded) : Result<>()))
      note_.dropped = thinning.note.dropped;
  }
}

Result<> Visit::expire_steps(const Rules& rules, const Thinning& thinning) {
  const StepIndex end = thinning.note.expired;
  if (end <= note_.expired) return {};
  const Result<StepIndex> first = first_unneeded(run_->store(), run_->declaration());
  if (!first) return fail(first.error());
  std::vector<StepRange> outnumbered = thinning.outnumbered;
  for (StepRange& steps : outnumbered) steps.from = std::max(steps.from, *first);
  return store_summaries(*run_, outnumbered, WithoutSummary::kGoes)
      .and_then([&] {
        return expire(rules, Deed::kExpireSteps, {std::max(*first, note_.expired), end});
      })
      .map([&](bool is_done) { note_.expired = is_done ? end : note_.expired; });
}

// The note moves on only past steps whose files are gone, so that an interrupted deletion is finished.
Result<> Visit::thin(const Rules& rules, const TimeOfDay& now) {
  Thinning thinning = decide(rules, now);
  note_.counted = thinning.note.counted;
  note_.lasting = std::move(thinning.note.lasting);
  report_.is_over &= !thinning.has_more;
  if (thinning.due_unix_ms) come_back_at(*thinning.due_unix_ms, now);
  drop(thinning);
  if (const StepIndex end = thinning.forgotten; end > 0)
    report_.has_moved |= went_well(expire(rules, Deed::kExpireSummaries, {end - 1, end}));
  if (Result<> done = expire_steps(rules, thinning); !done) return done;
  for (const auto& [length, progress] : note_.windows) {
    if (!thinning.is_held || !has_ended(length) ||
        progress.next * steps_in_window(length) > std::max(note_.expired, note_.counted))
      continue;
    return fail(Code::kClosed,
                "{} is closed, so the steps that lack their window there do not expire. Delete them with "
                "`tidepool rm`, or end the rule",
                name_of_windows(note_.run.name, length));
  }
  const bool is_bare = report_.is_over && note_.expired > 0 && note_.expired == note_.scanned;
  return is_bare && report_.problem.empty() ? expire_run(rules, now) : Result<>();
}

// Steps that were deleted early count as expired, so this goes by the run's own age.
Result<> Visit::expire_run(const Rules& rules, const TimeOfDay& now) {
  const int64_t ended = note_.ended_unix_ms.value_or(now.latest_unix_ms);
  const std::optional<int64_t> due = run_expires_at(rules, now.past_gaps(ended));
  if (!due) return {};
  note_.ended_unix_ms = ended;
  if (*due > now.earliest_unix_ms) {
    come_back_at(*due, now);
    return {};
  }
  return has_anything_to_salvage(*run_)
      .and_then([&](bool has) { return has ? true : expire(rules, Deed::kExpireRun, {}); })
      .map([](bool /*is_done*/) {});
}

VisitReport Visit::end(const TimeOfDay& now) {
  if (!run_) return report_;
  for (auto& [length, series] : series_) {
    if (series.follower() && (has_all_steps_ || report_.windows > 0)) report_.follower = series.follower();
    if (!has_all_steps_ ||
        (!is_deleted_ && note_.windows.at(length).next * steps_in_window(length) < note_.scanned))
      continue;
    went_well(series.close());
    if (!is_deleted_) went_well(series.check_is_there());
  }
  report_.is_over = has_all_steps_ && std::ranges::all_of(note_.windows, [&](const auto& windows) {
                      return is_deleted_ || has_ended(windows.first) ||
                             windows.second.next * steps_in_window(windows.first) >= note_.scanned;
                    });
  const Result<Rules> rules = is_deleted_ ? Rules() : read_rules();
  if (is_deleted_) {
    went_well(remove_remains(*run_));
  } else if (went_well(rules)) {
    went_well(
        (goes_by_age(*rules) ? with_a_second_clock(store_, now) : now).and_then([&](const TimeOfDay& time) {
          if (time.clocks == 0) {
            went_well(Result<>(fail(
                Code::kUnavailable,
                "its steps expire by age only once a second machine tells the time, which this file system "
                "does not: run helpers on two machines, and give `upkeep` their pool file")));
          }
          return thin(*rules, time);
        }));
  }
  if (undecided_ && report_.problem.empty()) {
    report_.awaits_request = true;
    report_.problem = fmt::format(
        "release 0.3.0 may have published {} before it deleted some of the run's steps. If those windows are "
        "archived, run `tidepool upkeep --old-windows skip` on the run, and else `--old-windows publish`",
        name_of_windows(note_.run.name, *undecided_));
  }
  if (report_.is_over && report_.problem.empty()) went_well(settle_deeds_of_run(store_, run_->id()));
  report_.is_over &= report_.problem.empty();
  const bool has_moved = report_.has_moved || report_.windows > 0 || serialize(note_) != saved_;
  const bool is_saved = went_well(save(rules));
  report_.has_moved = has_moved && is_saved;
  report_.is_over &= is_saved;
  report_.awaits_request &= is_saved;
  return report_;
}

Result<> Visit::save(const Result<Rules>& rules) {
  if (report_.is_over) {
    // Whoever has changed a rule meanwhile has found the note there, and relies on it.
    if (Result<> removed = store_.remove(key_); !removed || is_deleted_) return removed;
    const Result<Rules> now = read_rules();
    if (now && *now == *rules) return {};
    report_.is_over = false;
    report_.due_in_ms = 0;
  } else if (serialize(note_) == saved_) {
    return {};
  }
  return store_.put(key_, {wrap(FileKind::kUpkeepNote, note_)});
}

}  // namespace tp::upkeep
