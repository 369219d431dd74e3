#include "common/usage/account.hpp"

#include "common/base/wording.hpp"

namespace tp {
namespace {

constexpr Duration kReportLasts = 3 * kReportPeriod;

}  // namespace

// What was taken includes blocks that were sent twice, so it counts only as far as it is stored or held. It
// is raised to the measurement before this one, since this one may have bytes that are yet to be reported.
void Account::note_stored(uint64_t bytes, Instant now) {
  std::erase_if(reporters_, [now](const auto& item) { return now - item.second.heard > kReportLasts; });
  uint64_t held = promised_bytes_ = 0;
  for (const auto& [helper, reporter] : reporters_) {
    held += reporter.held_bytes;
    promised_bytes_ += reporter.promised_bytes;
  }
  const uint64_t before = std::exchange(stored_, bytes).value_or(bytes);
  const uint64_t kept = std::min(before, bytes);
  expected_ = std::min(std::max(expected_, before) - (before - kept), bytes + held);
}

// What all helpers may take unasked never adds up to more than is left of the quota. Each reports at two
// thirds of its part, so that it has the next in time.
Allowance Account::answer(uint64_t helper, const UserReport& report, Instant now) {
  Reporter& reporter = reporters_[helper];
  expected_ += report.taken_bytes;
  promised_bytes_ -= reporter.promised_bytes;
  const uint64_t used = used_bytes();
  const uint64_t parts = std::max<size_t>(helpers, 1);
  const uint64_t part =
      quota_bytes ? (*quota_bytes - std::min(*quota_bytes, used + promised_bytes_)) / parts : UINT64_MAX;
  const uint64_t report_after = std::min(part, space ? space->free_bytes / parts : UINT64_MAX) / 3 * 2;
  reporter = {now, report.held_bytes, quota_bytes ? part : 0};
  promised_bytes_ += reporter.promised_bytes;
  return {
      used, quota_bytes, leaves_free(), report_after, is_tight(space) ? last_part_of(space->total_bytes) : 0,
      part};
}

// For when the user has taken all that they may. Their own writes and deletions do not change that, so no
// helper's copy of it is ever too low.
uint64_t Account::leaves_free() const {
  if (!space) return 0;
  if (!is_tight(space)) return last_part_of(space->total_bytes);
  return room_to_leave(space->total_bytes, (stored_.value_or(0) / shards + space->free_bytes) / 5 * 4);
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

std::map<std::string, UserReport> Allowances::reports(const std::map<std::string, uint64_t>& held,
                                                      Instant now) const {
  std::map<std::string, UserReport> reports;
  for (const auto& [user, bytes] : held) {
    if (!user.empty()) reports[user].held_bytes = bytes;
  }
  for (const auto& [user, known] : users_) {
    if (known.active_until >= now || reports.contains(user)) reports[user].taken_bytes = known.taken_bytes;
  }
  return reports;
}

void Allowances::note_answer(const std::string& user, const UserReport& reported,
                             const Allowance& allowance) {
  Known& known = users_[user];
  known.taken_bytes -= reported.taken_bytes;
  known.allowance = allowance;
}

void Allowances::note_uncounted(const std::string& user) {
  if (std::optional<Allowance>& allowance = users_[user].allowance) allowance->part_bytes = UINT64_MAX;
}

Result<> Allowances::check_quota(const std::string& user) const {
  const auto known = users_.find(user);
  if (known == users_.end() || !known->second.allowance) return {};
  const Allowance& allowance = *known->second.allowance;
  if (!allowance.quota_bytes) return {};
  const uint64_t taken = known->second.taken_bytes;
  if (allowance.used_bytes + taken < *allowance.quota_bytes) {
    if (taken <= allowance.part_bytes) return {};
    return fail(Code::kNoSpace, "the pool is counting what is left of the quota of user '{}'", user);
  }
  return fail(Code::kNoSpace,
              "user '{}' is over the quota of {} in the store: delete results, or ask for more", user,
              size_text(*allowance.quota_bytes));
}

std::optional<uint64_t> Allowances::leaves_free(const std::string& user) const {
  if (user.empty()) return 0;
  const auto known = users_.find(user);
  if (known == users_.end() || !known->second.allowance) return std::nullopt;
  return known->second.allowance->leaves_free_bytes;
}

uint64_t Allowances::last_part(const std::string& user) const {
  const auto known = users_.find(user);
  return known == users_.end() ? 0 : known->second.allowance.value_or(Allowance()).last_part_bytes;
}

}  // namespace tp
