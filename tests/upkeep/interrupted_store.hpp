// A store in memory that lets something happen before any one call, and visits to it.
#pragma once

#include "common/store/keys.hpp"
#include "helper/upkeep/derived_analyses.hpp"
#include "helper/upkeep/share.hpp"
#include "helper/upkeep/visit.hpp"
#include "reader/run_writer.hpp"

namespace tp::upkeep {

class InterruptedStore final : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override {
    return enter_to_write().map([&] { files[key] = join(contents); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return enter_to_write().map([&] { return files.emplace(key, join(contents)).second; });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return enter().and_then([&]() -> Result<Buffer> {
      if (!files.contains(key)) return fail(Code::kNotFound, "no {}", key);
      return Buffer(std::string(files.at(key).text().substr(offset, size)));
    });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return enter().map([&] {
      std::vector<StoreEntry> entries;
      for (const auto& [key, bytes] :
           std::ranges::subrange(files.lower_bound(folder + '/'), files.lower_bound(folder + '0'))) {
        const auto names = split(std::string_view(key).substr(folder.size() + 1), '/');
        entries.push_back({std::string(names.front()), bytes.size(), names.size() > 1});
      }
      std::erase_if(entries, [&](const StoreEntry& entry) {
        return hides_marks && entry.name.starts_with(layout::kDeletionPrefix);
      });
      tidy_listing(entries);
      return entries;
    });
  }
  Result<> remove(const std::string& key) override {
    return enter().map([&] { files.erase(key); });
  }
  Result<> sync(const std::string& /*folder*/) override { return enter(); }

  void move_folder(const std::string& from, const std::string& to) {
    for (auto& [key, bytes] : std::exchange(files, {}))
      files[key.starts_with(from + '/') ? to + key.substr(from.size()) : key] = bytes;
  }

  std::map<std::string, Buffer> files;
  int64_t calls_before = -1;
  std::function<void(InterruptedStore&)> interruption;
  bool is_down = false;
  bool is_full = false;
  bool fails_once = false;
  bool hides_marks = false;  // As a listing may, while they are being merged.

 private:
  Result<> enter_to_write() {
    return enter().and_then([&] { return is_full ? fail(Code::kNoSpace, "full") : Result<>(); });
  }
  Result<> enter() {
    if (calls_before-- == 0) interruption(*this);
    return is_down || std::exchange(fails_once, false) ? fail(Code::kUnavailable, "crashed") : Result<>();
  }
};

// Gives the visits' problems.
inline std::string visit_while_it_moves(Store& store, const RunId& run, const TimeOfDay& now) {
  VisitReport report{.has_moved = true};
  std::string problems;
  while (report.has_moved && !report.is_over) {
    Visit visit(store, note_name(run), run);
    visit.begin();
    while (const WindowPlan* plan = visit.next_window()) {
      Result<WindowResult> result =
          plan->share_count() == 0 ? WindowResult() : compute_share(store, share_of(*plan, 0));
      if (const Result<> analysed = result ? analyse_alone(store, *plan, *result) : Result<>(); !analysed)
        result = fail(analysed.error());
      visit.publish(std::move(result), now);
    }
    report = visit.end(now);
    problems += report.problem;
  }
  return problems;
}

inline Run run_in(Store& store, const RunId& id) {
  return borrow_run(store, read_run_info(store, id).value());
}

template <class Cell = float>
Cell first_cell(const Step& step, std::string_view field) {
  Cell cell = 0;
  step.read(*step.field(field).value(), Box{{}, {1, 1, 1}}, std::as_writable_bytes(std::span(&cell, 1)))
      .map([] { return true; })
      .value();
  return cell;
}

}  // namespace tp::upkeep
