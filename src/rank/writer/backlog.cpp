#include "rank/writer/backlog.hpp"

#include <fmt/format.h>

#include "rank/writer/slabs.hpp"

namespace tp {
namespace {

constexpr size_t kMaxNames = 8;

std::string list_blocks(const std::vector<std::string>& first_names, size_t count) {
  std::string text = fmt::format("{}", fmt::join(first_names, "; "));
  if (count > first_names.size()) text += fmt::format("; and {} more", count - first_names.size());
  return text;
}

}  // namespace

Backlog::Ticket Backlog::add(const Placement& placement, pid_t thread) {
  return add_part(placement, placement.values.size_bytes(), thread);
}

Backlog::Ticket Backlog::add_part(const Placement& placement, size_t raw_bytes, pid_t thread) {
  entries_.emplace(next_ticket_, Entry{placement, thread, raw_bytes});
  held_bytes_ += SlabCache::capacity_for(raw_bytes);
  return next_ticket_++;
}

void Backlog::withdraw(Ticket ticket, const std::optional<Error>& cause) {
  if (!entries_.contains(ticket)) return;
  ready_.erase({entries_.at(ticket).block.step, ticket});
  cause ? give_up(ticket, *cause) : remove(ticket);
}

void Backlog::prepared(Ticket ticket, Result<OutgoingBlock> block) {
  if (!block) return give_up(ticket, block.error());
  Entry& entry = entries_.at(ticket);
  if (!entry.is_held) ready_.emplace(block->step, ticket);
  entry.block = std::move(*block);
  if (declaration_.writers == 0) return;
  held_bytes_ -= SlabCache::capacity_for(entry.bytes);
  entry.bytes = total_size(entry.block.record);
  held_bytes_ += SlabCache::capacity_for(entry.bytes);
}

bool Backlog::hold(Ticket ticket) {
  Entry& entry = entries_.at(ticket);
  entry.is_held = true;
  ready_.erase({entry.block.step, ticket});
  return under_way_.contains(ticket);
}

void Backlog::move(Ticket ticket, StepIndex step, const std::function<void(OutgoingBlock&)>& change) {
  const bool is_under_way = hold(ticket);
  Entry& entry = entries_.at(ticket);
  entry.is_held = false;
  entry.placement.key.first = step;
  if (entry.block.record.empty()) return;
  change(entry.block);
  if (!is_under_way) ready_.emplace(step, ticket);
}

std::vector<Backlog::Attempt> Backlog::start_attempts() {
  std::vector<Attempt> started;
  while (!ready_.empty()) {
    const Ticket ticket = ready_.begin()->second;
    const Entry& entry = entries_.at(ticket);
    if (must_wait(entry)) break;
    started.push_back({ticket, entry.block});
    attempts_.insert(entry.block.key());
    attempt_bytes_ += entry.bytes;
    under_way_[ticket] = {entry.block.key(), entry.bytes};
    ready_.erase(ready_.begin());
  }
  return started;
}

// Of two puts under one identifier, the earlier must be the one that is saved.
bool Backlog::must_wait(const Entry& entry) const {
  return attempts_.contains(entry.block.key()) || !has_room_for_an_attempt();
}

void Backlog::answered(Ticket ticket, const Result<SendReport>& answer) {
  const auto [key, bytes] = under_way_.extract(ticket).mapped();
  attempts_.erase(key);
  attempt_bytes_ -= bytes;
  if (!entries_.contains(ticket)) return;
  if (!answer) return give_up(ticket, answer.error());
  if (answer->outcome == Outcome::kSaved) {
    last_refusal_.clear();
    return remove(ticket);
  }
  last_refusal_ = answer->reason;
  if (const Entry& entry = entries_.at(ticket); !entry.is_held) ready_.emplace(entry.block.step, ticket);
}

bool Backlog::settled_before(Ticket ticket) const {
  return entries_.empty() || entries_.begin()->first >= ticket;
}

bool Backlog::has_only_steps_from(StepIndex step) const {
  const auto is_later = [step](const auto& item) { return item.second.placement.key.first >= step; };
  return !empty() && std::ranges::all_of(entries_, is_later);
}

std::string Backlog::describe_unsaved() const {
  if (entries_.empty()) return {};
  std::vector<std::string> names;
  for (auto entry = entries_.begin(); entry != entries_.end() && names.size() < kMaxNames; ++entry) {
    names.push_back(describe(declaration_, entry->second.placement));
  }
  return fmt::format("{} {}(s) of {} not known to be saved ({}): {}", entries_.size(),
                     declaration_.writers == 0 ? "block" : "part", to_string(declaration_.id),
                     last_refusal_.empty() ? "no answer yet" : last_refusal_,
                     list_blocks(names, entries_.size()));
}

Result<> Backlog::take_warning() {
  if (!std::exchange(warning_due_, false)) return {};
  return fail(failure());
}

Result<> Backlog::take_failure() {
  if (failed_ == 0) return {};
  Error error = failure();
  for (const pid_t thread : std::exchange(failed_threads_, {})) owed_.try_emplace(thread, error);
  for (const pid_t thread : flushing_) owed_.try_emplace(thread, error);
  failed_ = 0;
  failed_names_.clear();
  warning_due_ = false;
  return fail(std::move(error));
}

Result<> Backlog::end_flush(pid_t thread) {
  flushing_.erase(thread);
  auto owed = owed_.extract(thread);
  return owed ? fail(std::move(owed.mapped())) : Result<>();
}

void Backlog::remove(Ticket ticket) {
  held_bytes_ -= SlabCache::capacity_for(entries_.extract(ticket).mapped().bytes);
}

void Backlog::give_up(Ticket ticket, const Error& why) {
  if (failed_++ == 0) first_failure_ = why;
  if (failed_names_.size() < kMaxNames) {
    failed_names_.push_back(describe(declaration_, entries_.at(ticket).placement));
  }
  warning_due_ = true;
  failed_threads_.insert(entries_.at(ticket).thread);
  remove(ticket);
}

Error Backlog::failure() const {
  return {first_failure_.code,
          fmt::format("{} put(s) to {} failed ({}): {}", failed_, to_string(declaration_.id),
                      list_blocks(failed_names_, failed_), first_failure_.message)};
}

}  // namespace tp
