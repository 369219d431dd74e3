#include "helper/upkeep/visit.hpp"

#include "helper/upkeep/window_step.hpp"

namespace tp::upkeep {

void Visit::begin() {
  if (!went_well(open_run()) || !run_) return;
  went_well(scan());
  for (auto& [length, progress] : note_.windows) {
    Result<std::optional<Series>> opened =
        is_deleted_ && !progress.target ? std::nullopt : Series::open(*run_, length, progress);
    if (!went_well(opened)) continue;
    if (!*opened || (*opened)->is_closed() || is_deleted_) ended_.insert(length);
    if (*opened) series_.emplace(length, std::move(**opened));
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
  if (!info && info.error().code == Code::kNotFound)
    return store_.remove(key_).map([&] { report_.is_over = true; });
  return info.map([&](const RunInfo& found) { run_ = borrow_run(store_, found); });
}

Result<> Visit::scan() {
  const Result<bool> closed = run_->closed();  // First, so that no step comes after the count.
  const Result<bool> deleted = closed == true ? run_->deleted() : closed;
  if (!deleted) return fail(deleted.error());
  report_.is_open = !*closed;
  has_all_steps_ = is_deleted_ = *deleted;
  if (is_deleted_) return {};
  const Result<std::optional<Closing>> closing = *closed ? read_closing(store_, note_.run) : std::nullopt;
  if (!closing) return fail(closing.error());
  const Result<StepIndex> published =
      find_published(store_, note_.run, std::max(note_.scanned, closing->value_or(Closing()).published));
  if (!published) return fail(published.error());
  const Declaration& declaration = run_->declaration();
  if (declaration.writers == 0) {
    note_wishes(declaration.fields, 0);
    note_.scanned = *published;
  }
  std::vector<std::vector<FieldSpec>> forms(std::min(*published - note_.scanned, kMostStepsInAVisit));
  Result<> read = store_.overlap(forms.size(), [&](size_t at) -> Result<> {
    Result<std::optional<Manifest>> manifest = read_manifest(store_, declaration, note_.scanned + at);
    if (manifest && *manifest) forms[at] = std::move((*manifest)->whole->forms);
    // A window that has a damaged step says so itself.
    return manifest || is_damage(manifest.error()) ? Result<>() : fail(manifest.error());
  });
  if (!read) return read;
  for (const std::vector<FieldSpec>& of_step : forms) note_wishes(of_step, note_.scanned++);
  has_all_steps_ = *closed && note_.scanned == *published;
  if (has_all_steps_ && note_.scanned > 0 && !note_.ended_unix_ms) {
    const Result<std::optional<Manifest>> last =
        read_unchecked_manifest(store_, note_.run, note_.scanned - 1);
    if (last && *last) note_.ended_unix_ms = (*last)->published_unix_ms;
  }
  return {};
}

void Visit::note_wishes(std::span<const FieldSpec> fields, StepIndex step) {
  for (const FieldSpec& field : fields) {
    note_.has_drops |= field.over_time.drops_snapshots;
    for (const uint32_t length : field.over_time.windows) {
      if (length > 0) note_.windows.try_emplace(length, WindowProgress{step / length});
    }
  }
}

// Long windows come first, since they are rare, and short ones might otherwise fill every visit.
const WindowPlan* Visit::next_window() {
  for (auto each = series_.rbegin(); each != series_.rend() && !is_deleted_; ++each) {
    planned_ = each->first;
    if (stalled_.contains(planned_)) continue;
    Result<std::optional<WindowPlan>> plan = each->second.plan_next(note_.scanned, has_all_steps_);
    if (!plan && plan.error().code == Code::kNotFound)  // A step was deleted as it was read.
      plan = each->second.plan_next(note_.scanned, has_all_steps_);
    if (!went_well(plan)) stalled_.insert(planned_);
    if (plan && *plan) return &plan_.emplace(std::move(**plan));
  }
  return nullptr;
}

void Visit::publish(Result<WindowResult> result, int64_t unix_ms) {
  const Result<> done = std::move(result).and_then(
      [&](WindowResult&& all) { return publish_window(store_, *plan_, std::move(all), unix_ms); });
  if (done) {
    ++report_.windows;
    return;
  }
  // It is no problem if a rival has published the window meanwhile, or `rm` has taken some of its steps.
  const Result<std::optional<WindowPlan>> now = series_.at(planned_).plan_next(note_.scanned, has_all_steps_);
  if (now && (!*now || (*now)->name.index != plan_->name.index || (*now)->steps_of != plan_->steps_of)) {
    report_.has_moved = true;
    return;
  }
  went_well(done);
  stalled_.insert(planned_);
}

StepIndex Visit::first_needed() const {
  StepIndex first = note_.scanned;
  for (const auto& [length, progress] : note_.windows) {
    if (!ended_.contains(length)) first = std::min(first, progress.next * length);
  }
  return first;
}

Result<Visit::Rules> Visit::read_rules() const {
  return expiry_of_run(store_, run_->declaration()).and_then([&](const Expiry& own) {
    return expiry_of_user(store_, run_->info().owner).map([&](const Expiry& owners) {
      return Rules{own, owners};
    });
  });
}

void Visit::thin(const Rules& rules, int64_t unix_ms) {
  const auto count = [&](const Result<Thinned>& thinned) {
    if (!went_well(thinned)) return;
    report_.deleted += thinned->steps;
    report_.is_over &= !thinned->has_more && !thinned->due_unix_ms;
    if (thinned->due_unix_ms)
      report_.due_in_ms = std::min(report_.due_in_ms.value_or(INT64_MAX), *thinned->due_unix_ms - unix_ms);
  };
  if (note_.has_drops && !series_.empty()) count(drop_snapshots(*run_, series_, first_needed(), note_));
  // A snapshot that is about to be dropped must not take the place of a step that is to be kept.
  const StepIndex lasting = note_.has_drops && !series_.empty() ? note_.dropped : note_.scanned;
  for (const Expiry& rule : rules) {
    if (rule.is_set()) count(expire_steps(*run_, rule, {first_needed(), lasting, unix_ms}, note_));
  }
  if (!has_all_steps_ || !report_.problem.empty() || note_.expired == 0 || note_.expired < note_.scanned)
    return;
  for (const Expiry& rule : rules) {
    if (rule.is_set() && rule.keep_last == 0) count(expire_run(*run_, rule, unix_ms, note_));
  }
}

VisitReport Visit::end(int64_t unix_ms) {
  if (!run_) return report_;
  report_.is_over = has_all_steps_ && first_needed() == note_.scanned;
  for (auto& [length, series] : series_) {
    if (has_all_steps_ && (is_deleted_ || note_.windows.at(length).next * length >= note_.scanned))
      went_well(series.close());
  }
  const Result<Rules> rules = read_rules();
  if (went_well(rules) && !is_deleted_) thin(*rules, unix_ms);
  report_.is_over &= report_.problem.empty();
  const bool has_moved = report_.has_moved || report_.windows > 0 || serialize(note_) != saved_;
  const bool is_saved = went_well(save(rules));
  report_.has_moved = has_moved && is_saved;
  report_.is_over &= is_saved;
  return report_;
}

Result<> Visit::save(const Result<Rules>& rules) {
  if (report_.is_over) {
    // Whoever has changed a rule meanwhile has found the note there, and relies on it.
    if (Result<> removed = store_.remove(key_); !removed) return removed;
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
