#include "results/reader/numbering.hpp"

#include "common/base/fork_lock.hpp"
#include "common/format/layout.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {

std::optional<int64_t> Numbering::known(StepIndex index) const {
  if (declaration_.writers == 0) return declaration_.step_number(index);
  const std::lock_guard lock(fork_lock());
  const auto found = numbers_.find(index);
  return found == numbers_.end() ? std::nullopt : std::optional(found->second);
}

Result<> Numbering::list() {
  return read_number_notes(store_, declaration_.id).map([this](const NumberNotes& notes) {
    const std::lock_guard lock(fork_lock());
    if (notes.numbers.contains(0)) has_static_fields_ = notes.has_static_fields;
    for (const auto& [index, number] : notes.numbers) {
      if (numbers_.emplace(index, number).second) indexes_.emplace(number, index);
    }
  });
}

Result<std::optional<int64_t>> Numbering::ask_manifest(StepIndex index) {
  const Result<std::optional<Manifest>> manifest = read_manifest(store_, declaration_, index);
  if (!manifest && manifest.error().code != Code::kNotFound) return fail(manifest.error());
  if (!manifest) return std::nullopt;
  if (!*manifest) return list().map([&] { return known(index); });
  const std::lock_guard lock(fork_lock());
  indexes_[(*manifest)->whole->number] = index;
  return numbers_[index] = (*manifest)->whole->number;
}

Result<std::optional<int64_t>> Numbering::find_number(StepIndex index) {
  if (const Result<> listed = known(index) ? Result<>() : list(); !listed) return fail(listed.error());
  return known(index) ? known(index) : ask_manifest(index);
}

Result<int64_t> Numbering::number_of(StepIndex index) {
  return find_number(index).and_then([&](const std::optional<int64_t>& number) -> Result<int64_t> {
    if (number) return *number;
    return fail(Code::kCorrupt, "{} has lost the number of the step whose manifest is {}",
                layout::number_folder(declaration_.id), layout::manifest(declaration_.id, index));
  });
}

Result<int64_t> Numbering::number_of_one(StepIndex index) {
  const Result<std::optional<int64_t>> asked = known(index) ? known(index) : ask_manifest(index);
  if (!asked && !is_damage(asked.error())) return fail(asked.error());
  return number_of(index);
}

// Whoever follows a run asks for the step after the last, again and again. That takes one request, however
// long the run is.
Result<StepIndex> Numbering::index_from(int64_t from) {
  if (declaration_.writers == 0) {
    if (from <= declaration_.first_step) return 0;
    const uint64_t distance = static_cast<uint64_t>(from) - static_cast<uint64_t>(declaration_.first_step);
    return (distance - 1) / static_cast<uint64_t>(declaration_.step_stride) + 1;
  }
  StepIndex index = 0;
  for (size_t looks = known(0) ? 0 : 1;; ++looks) {
    if (const Result<> listed = looks == 1 ? list() : Result<>(); !listed) return fail(listed.error());
    {
      const std::lock_guard lock(fork_lock());
      const auto later = indexes_.lower_bound(from);
      if (later != indexes_.begin()) index = std::max(index, std::prev(later)->second + 1);
      if (numbers_.contains(index)) return index;
    }
    const Result<std::optional<int64_t>> number = ask_manifest(index);
    if (!number) return fail(number.error());
    if (!*number) return index_past_gap(index, from);
    if (**number >= from) return index;
    ++index;
  }
}

// A purge of old files takes a step's number with its manifest. But numbers rise, so those of later steps
// show which of the unknown ones are below `from`.
Result<StepIndex> Numbering::index_past_gap(StepIndex gap, int64_t from) {
  std::optional<std::pair<StepIndex, int64_t>> later = first_known_after(gap);
  if (!later) return gap;
  while (later->second > from && later->first > gap + 1) {
    const Result<std::optional<int64_t>> before = ask_manifest(later->first - 1);
    if (!before) return fail(before.error());
    if (!*before) break;
    later = {later->first - 1, **before};
  }
  if (later->second < from) return index_from(from);
  const uint64_t most_between = static_cast<uint64_t>(later->second) - static_cast<uint64_t>(from);
  return later->first - std::min(most_between, later->first - gap);
}

std::optional<std::pair<StepIndex, int64_t>> Numbering::first_known_after(StepIndex index) const {
  const std::lock_guard lock(fork_lock());
  const auto later = numbers_.upper_bound(index);
  if (later == numbers_.end()) return std::nullopt;
  return *later;
}

Result<StepIndex> Numbering::index_of(int64_t number) {
  if (declaration_.writers == 0) {
    return declaration_.index_of(number).map_error([](const Error& error) {
      return Error{Code::kNotFound, error.message};
    });
  }
  return index_from(number).and_then([&](StepIndex index) -> Result<StepIndex> {
    // Steps are published in order, so one without a number that lies before a published one is lost.
    if (const auto later = known(index) ? std::nullopt : first_known_after(index)) {
      const Result<int64_t> found =
          has_file(store_, layout::manifest(declaration_.id, later->first)).and_then([&](bool is_published) {
            return is_published ? number_of(index) : number;
          });
      if (!found) return fail(found.error());
      if (*found < number) return index_of(number);
    }
    if (known(index) == number) return index;
    return fail(Code::kNotFound, "step {} of {} is not published", number, to_string(declaration_.id));
  });
}

Result<bool> Numbering::has_static_fields() {
  if (const std::lock_guard lock(fork_lock()); has_static_fields_) return *has_static_fields_;
  return first_step_has_static_fields(store_, declaration_).map([this](bool has) {
    const std::lock_guard lock(fork_lock());
    return *(has_static_fields_ = has);
  });
}

}  // namespace tp
