#include "common/usage/account.hpp"

#include "common/base/wording.hpp"

namespace tp {
namespace {

constexpr Duration kReportLasts = 3 * kReportPeriod;
constexpr uint64_t kMostOfEmptyRunsPastAQuota = uint64_t{1} << 20;

uint64_t bytes_waiting(const WaitingByRun& runs) {
  uint64_t bytes = 0;
  for (const auto& [run, waiting] : runs) bytes += waiting.bytes;
  return bytes;
}

}  // namespace

void Account::add(const Reporter& reporter) {
  sums_.held_bytes += reporter.held_bytes;
  sums_.promised_bytes += reporter.promised_bytes;
  if (reporter.is_since_measuring) sums_.unmeasured_bytes += bytes_waiting(reporter.to_pack);
  for (const auto& [run, waiting] : reporter.to_pack) sums_.waiting[run].add(waiting);
}

void Account::subtract(const Reporter& reporter) {
  sums_.held_bytes -= reporter.held_bytes;
  sums_.promised_bytes -= reporter.promised_bytes;
  if (reporter.is_since_measuring) sums_.unmeasured_bytes -= bytes_waiting(reporter.to_pack);
  for (const auto& [run, waiting] : reporter.to_pack) sums_.waiting[run].bytes -= waiting.bytes;
}

void Account::add_up(Instant now) {
  adds_up_at_ = now + kReportLasts;
  std::erase_if(reporters_, [now](const auto& item) { return now - item.second.heard > kReportLasts; });
  sums_ = {.waiting = stored_ ? stored_->waiting : WaitingByRun()};
  for (const auto& [helper, reporter] : reporters_) add(reporter);
}

// There are two counts. What was taken includes blocks that were sent twice, so it counts only as far as it
// is stored or held. It is raised to the measurement before this one, since this one may have bytes that are
// yet to be reported. What was seen, in the store and with packers, lags, but needs no earlier report.
void Account::note_stored(StoredBytes stored, Instant now) {
  const uint64_t before = stored_ ? stored_->all : stored.all;
  const uint64_t deleted = before - std::min(before, stored.all);
  seen_before_ = seen_bytes() - deleted;
  expected_ = std::max(expected_, before) - deleted;
  stored_ = std::move(stored);
  for (auto& [helper, reporter] : reporters_) reporter.is_since_measuring = false;
  add_up(now);
  const uint64_t most = stored_->all + sums_.held_bytes;
  seen_before_ = std::min(seen_before_, most);
  if (now >= hears_all_) expected_ = std::min(expected_, most);
}

void Account::catch_up(const HeardOfQuota& heard, Instant now) {
  const Instant then = now - heard.age_ms * 1ms;
  if (looked && then <= *looked + kFreshFor) return;
  if (!looked && heard.is_recent) hears_all_ = now + kFreshFor;
  looked = then;
  quota_bytes = heard.quota_bytes;
  StoredBytes stored = stored_.value_or(StoredBytes());
  stored.all = heard.stored_bytes;
  note_stored(std::move(stored), now);
  expected_ = std::max(expected_, heard.used_bytes);
}

// It takes a report period to hear what all helpers hold, so until then the former accountant's count stands.
void Account::take_over(const HeardOfQuota& heard, Instant now) {
  if (!heard.is_recent || heard.used_bytes <= expected_) return;
  expected_ = heard.used_bytes;
  hears_all_ = now + kFreshFor;
}

// What all helpers may take unasked never adds up to more than is left of the quota. Each reports at two
// thirds of its part, so that it has the next in time.
Allowance Account::answer(uint64_t helper, const UserReport& report, Instant now) {
  if (now >= adds_up_at_) add_up(now);
  if (report.heard && !reporters_.contains(helper)) take_over(*report.heard, now);
  Reporter& reporter = reporters_[helper];
  subtract(reporter);
  add(reporter = {now, report.held_bytes, 0, report.to_pack});
  expected_ += report.taken_bytes;
  Allowance allowance{.used_bytes = used_bytes(),
                      .quota_bytes = quota_bytes,
                      .leaves_free_bytes = leaves_free(),
                      .last_part_bytes = is_tight(space) ? last_part_of(space->total_bytes) : 0,
                      .age_ms = to_ms(now - looked.value_or(now))};
  const uint64_t parts = std::max<size_t>(helpers, 1);
  if (quota_bytes) {
    const uint64_t left = *quota_bytes - std::min(*quota_bytes, used_bytes() + sums_.promised_bytes);
    sums_.promised_bytes += reporter.promised_bytes = allowance.part_bytes = left / parts;
    allowance.stored_bytes = stored_bytes();
    allowance.waiting_bytes = bytes_waiting(sums_.waiting);
    allowance.empty_runs_bytes = stored_ ? stored_->of_empty_runs : 0;
    if (used_bytes() >= *quota_bytes) allowance.lets_in_before = lets_in_before();
  }
  if (allowance.lets_in_before.empty()) going_on_.reset();
  allowance.report_after_bytes =
      std::min(allowance.part_bytes, space ? space->free_bytes / parts : UINT64_MAX) / 3 * 2;
  return allowance;
}

// The steps that later ones wait behind. And if unfinished steps fill the quota, no deletion helps, so the
// run that has got furthest goes on. It may have as much again, since its writers may have had to start the
// step anew. A pack that is written and not yet measured looks deletable, so that step keeps its turn.
std::map<RunUid, StepIndex> Account::lets_in_before() {
  std::map<RunUid, StepIndex> steps;
  std::pair<uint64_t, RunUid> furthest;
  for (const auto& [run, waiting] : sums_.waiting) {
    steps[run] = waiting.newest;
    furthest = std::max(furthest, {waiting.bytes, run});
  }
  const uint64_t all = bytes_waiting(sums_.waiting);
  const uint64_t deletable = used_bytes() - std::min(used_bytes(), all);
  if (furthest.first / 2 < *quota_bytes && deletable <= last_part_of(*quota_bytes)) {
    going_on_ = {furthest.second, steps[furthest.second]};
  } else if (used_bytes() / 2 >= *quota_bytes) {
    going_on_.reset();
  }
  if (going_on_) steps[going_on_->first] = std::max(steps[going_on_->first], going_on_->second + 1);
  return steps;
}

// For when the user has taken all that they may. Their own writes and deletions do not change that, so no
// helper's copy of it is ever too low.
uint64_t Account::leaves_free() const {
  if (!space) return 0;
  if (!is_tight(space)) return last_part_of(space->total_bytes);
  return room_to_leave(space->total_bytes, (stored_bytes() / shards + space->free_bytes) / 5 * 4);
}

bool Allowances::note_active(const std::string& user, Instant now) {
  return !user.empty() && std::exchange(users_[user].active_until, now + kReportLasts) < now;
}

bool Allowances::note_taken(const std::string& user, uint64_t bytes) {
  if (user.empty()) return false;
  Known& known = users_[user];
  known.taken_bytes += bytes;
  return known.allowance && known.taken_bytes > known.allowance->report_after_bytes;
}

UserReportsByName Allowances::reports(UserReportsByName held, Instant now) const {
  UserReportsByName reports = std::move(held);
  reports.erase("");
  for (const auto& [user, known] : users_) {
    if (known.active_until >= now || reports.contains(user)) reports[user].taken_bytes = known.taken_bytes;
  }
  for (auto& [user, report] : reports) {
    if (const Known* known = with_quota(user)) {
      const Allowance& last = *known->allowance;
      report.heard = {*last.quota_bytes, last.stored_bytes, last.used_bytes,
                      last.age_ms + to_ms(now - known->answered), has_news_of(user, now)};
    } else {
      report.to_pack.clear();
    }
  }
  return reports;
}

void Allowances::note_answer(const std::string& user, const UserReport& reported, const Allowance& allowance,
                             Instant now) {
  Known& known = users_[user];
  known.taken_bytes -= reported.taken_bytes;
  known.allowance = allowance;
  known.answered = now;
}

bool Allowances::has_news_of(const std::string& user, Instant now) const {
  const auto known = users_.find(user);
  return known != users_.end() && known->second.allowance && now - known->second.answered <= kReportLasts;
}

const Allowances::Known* Allowances::with_quota(const std::string& user) const {
  const auto known = users_.find(user);
  const bool has_one =
      known != users_.end() && known->second.allowance && known->second.allowance->quota_bytes;
  return has_one ? &known->second : nullptr;
}

void Allowances::note_uncounted(const std::string& user) {
  if (std::optional<Allowance>& allowance = users_[user].allowance) allowance->part_bytes = UINT64_MAX;
}

uint64_t Allowances::room_to_derive(const std::string& user) const {
  const Known* known = with_quota(user);
  if (known == nullptr) return UINT64_MAX;
  const uint64_t most = 2 * std::min(*known->allowance->quota_bytes, UINT64_MAX / 2);
  return most - std::min(most, known->allowance->used_bytes + known->taken_bytes);
}

Result<> Allowances::check_quota(const std::string& user) const {
  const Known* known = with_quota(user);
  if (known == nullptr) return {};
  const Allowance& allowance = *known->allowance;
  const uint64_t taken = known->taken_bytes;
  if (allowance.used_bytes + taken < *allowance.quota_bytes) {
    if (taken <= allowance.part_bytes) return {};
    return fail(Code::kNoSpace, "the pool is counting what is left of the quota of user '{}'", user);
  }
  return fail(Code::kNoSpace,
              "user '{}' is over the quota of {} in the store: delete results, or ask for more", user,
              size_text(*allowance.quota_bytes));
}

Result<> Allowances::check_block(const std::string& user, RunUid run, StepIndex step) const {
  const Known* known = with_quota(user);
  if (known == nullptr) return {};
  const std::map<RunUid, StepIndex>& before = known->allowance->lets_in_before;
  return before.contains(run) && step < before.at(run) ? Result<>() : check_quota(user);
}

Result<> Allowances::check_declaration(const std::string& user, uint64_t bytes) const {
  const Known* known = with_quota(user);
  if (known == nullptr) return {};
  const bool is_slight =
      bytes <= kSmallDeclarationBytes && known->allowance->empty_runs_bytes < kMostOfEmptyRunsPastAQuota;
  return is_slight ? Result<>() : check_quota(user);
}

// Saved steps wait behind them, so they wait only if they are many, and what is published fills the quota.
Result<> Allowances::check_manifests(const std::string& user, uint64_t bytes) const {
  const Known* known = with_quota(user);
  if (known == nullptr) return {};
  const Allowance& last = *known->allowance;
  const bool passes = bytes <= last_part_of(*last.quota_bytes) ||
                      last.used_bytes + known->taken_bytes < *last.quota_bytes + last.waiting_bytes;
  return passes ? Result<>() : check_quota(user);
}

std::optional<uint64_t> Allowances::leaves_free(const std::string& user) const {
  if (user.empty()) return 0;
  const auto known = users_.find(user);
  if (known == users_.end() || !known->second.allowance) return std::nullopt;
  return known->second.allowance->leaves_free_bytes;
}

uint64_t Allowances::last_part(const std::string& user) const {
  const auto known = users_.find(user);
  return known == users_.end() || !known->second.allowance ? 0 : known->second.allowance->last_part_bytes;
}

}  // namespace tp
