// Reading results from C++20. It is header-only, over <tidepool/results.h>, which states what each call
// promises. Objects are cheap to copy and thread-safe. Failures are thrown as tidepool::Error.
#pragma once

#include <tidepool/results.h>

#include <chrono>
#include <span>
#include <tidepool/tidepool.hpp>

namespace tidepool {
namespace detail {

// What a call of the C interface hands out.
template <class T>
struct HandedOut {
  HandedOut() = default;
  HandedOut(const HandedOut&) = delete;
  HandedOut& operator=(const HandedOut&) = delete;
  ~HandedOut() { tidepool_results_free(data); }

  template <class Container>
  [[nodiscard]] Container copy() const {
    return Container(data, data + count);
  }

  T* data = nullptr;
  size_t count = 0;
};

}  // namespace detail

// Evenly spaced cells, with one entry for each dimension. Empty means from 0, to the end, and every cell.
struct Cells {
  std::vector<uint64_t> start;
  std::vector<uint64_t> count;
  std::vector<uint64_t> stride;
};

// Single cells, each with one index for each dimension.
using Points = std::vector<std::vector<uint64_t>>;

namespace detail {

// Booleans are read as uint8_t.
template <Value T>
tidepool_dtype dtype_for(tidepool_dtype stored) {
  return stored == TIDEPOOL_BOOL && std::same_as<T, uint8_t> ? stored : dtype_of<T>();
}

// `lists` keeps what the result points to.
inline tidepool_results_cells paired_cells(const Points& points, int dimensions,
                                           std::vector<uint64_t>& lists) {
  tidepool_results_cells cells{};
  cells.dimensions = dimensions;
  cells.paired = 1;
  const auto axes = static_cast<size_t>(dimensions);
  lists.resize(points.size() * axes);
  for (size_t axis = 0; axis < axes; ++axis) {
    cells.count[axis] = points.size();
    cells.lists[axis] = lists.data() + axis * points.size();
    for (size_t n = 0; n < points.size(); ++n) {
      if (points[n].size() != axes)
        throw Error(TIDEPOOL_INVALID, "a point needs an index for each dimension");
      lists[axis * points.size() + n] = points[n][axis];
    }
  }
  return cells;
}

}  // namespace detail

class Step {
 public:
  [[nodiscard]] int64_t number() const { return number_; }

  [[nodiscard]] std::vector<std::string> fields() const {
    detail::HandedOut<const char*> names;
    check(tidepool_results_step_fields(handle_.get(), &names.data, &names.count));
    return names.copy<std::vector<std::string>>();
  }

  // The same step on one level: step.level(2).read<float>("rho").
  [[nodiscard]] Step level(uint32_t level) const {
    tidepool_results_step* opened = nullptr;
    check(tidepool_results_step_level(handle_.get(), level, &opened));
    return {opened, number_};
  }

  [[nodiscard]] std::vector<uint32_t> levels(const std::string& name) const {
    detail::HandedOut<uint32_t> found;
    check(tidepool_results_step_levels(handle_.get(), name.c_str(), &found.data, &found.count));
    return found.copy<std::vector<uint32_t>>();
  }

  [[nodiscard]] std::vector<tidepool_results_box> boxes(const std::string& name) const {
    detail::HandedOut<tidepool_results_box> found;
    check(tidepool_results_step_boxes(handle_.get(), name.c_str(), &found.data, &found.count));
    return found.copy<std::vector<tidepool_results_box>>();
  }

  [[nodiscard]] tidepool_results_kind kind(const std::string& name) const {
    tidepool_results_kind found{};
    check(tidepool_results_step_kind(handle_.get(), name.c_str(), &found));
    return found;
  }

  [[nodiscard]] std::string text(const std::string& name) const {
    detail::HandedOut<char> found;
    check(tidepool_results_step_text(handle_.get(), name.c_str(), &found.data));
    return found.data;
  }

  [[nodiscard]] std::string attributes_json() const {
    detail::HandedOut<char> found;
    check(tidepool_results_step_attributes_json(handle_.get(), &found.data));
    return found.data;
  }

  [[nodiscard]] std::optional<double> time() const {
    double value = 0;
    return tidepool_results_step_time(handle_.get(), &value) == TIDEPOOL_OK ? std::optional(value)
                                                                            : std::nullopt;
  }
  [[nodiscard]] std::optional<int64_t> cycle() const {
    int64_t value = 0;
    return tidepool_results_step_cycle(handle_.get(), &value) == TIDEPOOL_OK ? std::optional(value)
                                                                             : std::nullopt;
  }

  [[nodiscard]] tidepool_results_field field(const std::string& name) const {
    tidepool_results_field info;
    check(tidepool_results_step_field(handle_.get(), name.c_str(), &info));
    return info;
  }

  [[nodiscard]] std::vector<uint64_t> shape(const std::string& name) const {
    std::vector<uint64_t> lengths(TIDEPOOL_MAX_AXES);
    check(tidepool_results_step_shape(handle_.get(), name.c_str(), lengths.data()));
    lengths.resize(field(name).dimensions);
    return lengths;
  }

  // Into a C-order array with exactly the selected number of cells, each with all its components. T must be
  // the field's type, or uint8_t for booleans.
  template <Value T>
  void read(const std::string& name, const Cells& cells, std::span<T> values, unsigned threads = 0) const {
    const tidepool_results_field info = field(name);
    if (info.dtype != detail::dtype_for<T>(info.dtype)) {
      throw Error(TIDEPOOL_INVALID, "field '" + name + "' has another type");
    }
    const auto axes = [&](const std::vector<uint64_t>& given) {
      if (!given.empty() && given.size() != static_cast<size_t>(info.dimensions)) {
        throw Error(TIDEPOOL_INVALID, "field '" + name + "' has another number of dimensions");
      }
      return given.empty() ? nullptr : given.data();
    };
    check(tidepool_results_step_read(handle_.get(), name.c_str(), axes(cells.start), axes(cells.count),
                                     axes(cells.stride), values.data(), values.size_bytes(), threads));
  }

  // The whole field.
  template <Value T>
  [[nodiscard]] std::vector<T> read(const std::string& name) const {
    size_t count = field(name).components;
    for (const uint64_t length : shape(name)) count *= length;
    std::vector<T> values(count);
    read<T>(name, {}, values);
    return values;
  }

  // The components of one point after the other.
  template <Value T>
  [[nodiscard]] std::vector<T> read_points(const std::string& name, const Points& points) const {
    const tidepool_results_field info = field(name);
    std::vector<uint64_t> lists;
    tidepool_results_cells cells = detail::paired_cells(points, info.dimensions, lists);
    cells.dtype = detail::dtype_for<T>(info.dtype);
    std::vector<T> values(points.size() * static_cast<size_t>(info.components));
    check(tidepool_results_step_read_cells(handle_.get(), name.c_str(), &cells, values.data(),
                                           values.size() * sizeof(T), 0));
    return values;
  }

  [[nodiscard]] double quantile(const std::string& field, double probability) const {
    double value = 0;
    check(tidepool_results_step_quantile(handle_.get(), field.c_str(), probability, &value));
    return value;
  }

  [[nodiscard]] std::string attachment(const std::string& field, const std::string& name) const {
    detail::HandedOut<char> bytes;
    check(tidepool_results_step_attachment(handle_.get(), field.c_str(), name.c_str(), &bytes.data,
                                           &bytes.count));
    return bytes.copy<std::string>();
  }

  [[nodiscard]] std::string json() const {
    detail::HandedOut<char> text;
    check(tidepool_results_step_json(handle_.get(), &text.data));
    return text.data;
  }

 private:
  friend class Run;
  Step(tidepool_results_step* handle, int64_t number)
      : handle_(handle, tidepool_results_step_close), number_(number) {}

  std::shared_ptr<tidepool_results_step> handle_;
  int64_t number_;
};

class Run {
 public:
  // Of the run, without its simulation's.
  [[nodiscard]] std::string name() const { return tidepool_results_run_name(handle_.get()); }
  // For the C interface.
  [[nodiscard]] const tidepool_results_run* handle() const { return handle_.get(); }

  [[nodiscard]] std::vector<int64_t> steps() const {
    detail::HandedOut<int64_t> steps;
    check(tidepool_results_run_steps(handle_.get(), &steps.data, &steps.count));
    return steps.copy<std::vector<int64_t>>();
  }

  [[nodiscard]] Step step(int64_t number) const {
    tidepool_results_step* opened = nullptr;
    check(tidepool_results_step_open(handle_.get(), number, &opened));
    return {opened, number};
  }

  // The step, or its summary if the pool has dropped it. That has no values.
  [[nodiscard]] Step summary(int64_t number) const {
    tidepool_results_step* opened = nullptr;
    check(tidepool_results_summary_open(handle_.get(), number, &opened));
    return {opened, number};
  }

  // See tidepool_results_run_summaries_json().
  [[nodiscard]] std::string summaries_json(const std::string& field) const {
    detail::HandedOut<char> text;
    check(tidepool_results_run_summaries_json(handle_.get(), field.c_str(), &text.data));
    return text.data;
  }

  [[nodiscard]] std::vector<tidepool_results_sample> statistics(const std::string& field,
                                                                std::span<const int64_t> steps,
                                                                int level = TIDEPOOL_COARSEST_LEVEL) const {
    std::vector<tidepool_results_sample> samples(steps.size());
    check(tidepool_results_run_statistics(handle_.get(), field.c_str(), level, steps.data(), steps.size(),
                                          samples.data()));
    return samples;
  }

  // What Step::read_points() gives, for one step after the other. Steps that lack the field read as holes do.
  template <Value T>
  [[nodiscard]] std::vector<T> series(const std::string& field, std::span<const int64_t> steps,
                                      const Points& points, int level = TIDEPOOL_COARSEST_LEVEL) const {
    if (steps.empty()) return {};
    tidepool_results_sample last;
    check(tidepool_results_run_last_sample(handle_.get(), field.c_str(), level, steps.data(), steps.size(),
                                           &last));
    std::vector<uint64_t> lists;
    tidepool_results_cells cells = detail::paired_cells(points, last.dimensions, lists);
    cells.dtype = detail::dtype_for<T>(last.dtype);
    std::vector<T> values(steps.size() * points.size() * static_cast<size_t>(last.components));
    check(tidepool_results_run_series(handle_.get(), field.c_str(), level, steps.data(), steps.size(), &cells,
                                      values.data(), values.size() * sizeof(T), nullptr));
    return values;
  }

  // The first published step whose number is at least `from`, or none if the run is closed without one.
  // Throws TIDEPOOL_TIMEOUT, or TIDEPOOL_NOT_FOUND if a step has expired, as tidepool_results_run_wait()
  // says.
  [[nodiscard]] std::optional<Step> wait(int64_t from, std::chrono::milliseconds timeout) const {
    const auto timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(timeout.count(), 0, UINT32_MAX));
    for (std::optional<int64_t> gone;;) {  // A step may go between being seen and being opened.
      int64_t number = 0;
      const tidepool_status status = tidepool_results_run_wait(handle_.get(), from, timeout_ms, &number);
      if (status == TIDEPOOL_CLOSED) return std::nullopt;
      check(status);
      tidepool_results_step* opened = nullptr;
      const tidepool_status opening = tidepool_results_step_open(handle_.get(), number, &opened);
      if (opening == TIDEPOOL_OK) return Step(opened, number);
      if (opening != TIDEPOOL_NOT_FOUND || gone == number) check(opening);
      gone = number;
    }
  }

  // The same run, with waits that pass over every deleted step.
  [[nodiscard]] Run skip_deleted() const {
    tidepool_results_run* opened = nullptr;
    check(tidepool_results_run_skip_deleted(handle_.get(), &opened));
    return Run(opened);
  }

  // The first step from `from` on that wait() would not pass over.
  [[nodiscard]] std::optional<int64_t> first_missed(int64_t from) const {
    int has_any = 0;
    int64_t number = 0;
    check(tidepool_results_run_first_missed(handle_.get(), from, &has_any, &number));
    return has_any != 0 ? std::optional(number) : std::nullopt;
  }

  [[nodiscard]] bool closed() const {
    int ended = 0;
    check(tidepool_results_run_ended(handle_.get(), &ended));
    return ended != 0;
  }

  [[nodiscard]] tidepool_results_state state() const {
    tidepool_results_state state{};
    check(tidepool_results_run_state(handle_.get(), &state));
    return state;
  }

  [[nodiscard]] std::string json() const {
    detail::HandedOut<char> text;
    check(tidepool_results_run_json(handle_.get(), &text.data));
    return text.data;
  }

 private:
  friend class Results;
  explicit Run(tidepool_results_run* handle) : handle_(handle, tidepool_results_run_close) {}

  std::shared_ptr<tidepool_results_run> handle_;
};

class Results {
 public:
  explicit Results(const std::string& location) {
    tidepool_results* opened = nullptr;
    check(tidepool_results_open(location.c_str(), &opened));
    handle_.reset(opened, tidepool_results_close);
  }

  [[nodiscard]] std::vector<std::string> simulations() const {
    detail::HandedOut<const char*> names;
    check(tidepool_results_simulations(handle_.get(), &names.data, &names.count));
    return names.copy<std::vector<std::string>>();
  }

  [[nodiscard]] std::vector<std::string> runs(const std::string& simulation) const {
    detail::HandedOut<const char*> runs;
    check(tidepool_results_runs(handle_.get(), simulation.c_str(), &runs.data, &runs.count));
    return runs.copy<std::vector<std::string>>();
  }

  // The newest run, or the one named.
  [[nodiscard]] Run run(const std::string& simulation, const std::optional<std::string>& id = {}) const {
    tidepool_results_run* opened = nullptr;
    check(tidepool_results_run_open(handle_.get(), simulation.c_str(), id ? id->c_str() : nullptr, &opened));
    return Run(opened);
  }

  // The run of this process's job, as tidepool_results_wait() finds it. Throws TIDEPOOL_TIMEOUT.
  [[nodiscard]] Run wait(const std::string& simulation, std::chrono::milliseconds timeout) const {
    const auto timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(timeout.count(), 0, UINT32_MAX));
    tidepool_results_run* opened = nullptr;
    check(tidepool_results_wait(handle_.get(), simulation.c_str(), timeout_ms, &opened));
    return Run(opened);
  }

  // Each step's number, with the run to read it from.
  [[nodiscard]] std::vector<std::pair<int64_t, std::string>> timeline(const std::string& simulation) const {
    detail::HandedOut<const char*> runs;
    detail::HandedOut<int64_t> steps;
    check(
        tidepool_results_timeline(handle_.get(), simulation.c_str(), &runs.data, &steps.data, &steps.count));
    std::vector<std::pair<int64_t, std::string>> sources(steps.count);
    for (size_t i = 0; i < steps.count; ++i) sources[i] = {steps.data[i], runs.data[i]};
    return sources;
  }

  // The run that the timeline takes this step from, if that run has it. Nothing if no run can.
  [[nodiscard]] std::optional<std::string> timeline_source(const std::string& simulation,
                                                           int64_t step) const {
    tidepool_results_run* opened = nullptr;
    const tidepool_status status =
        tidepool_results_timeline_source(handle_.get(), simulation.c_str(), step, &opened);
    if (status == TIDEPOOL_NOT_FOUND) return std::nullopt;
    check(status);
    return Run(opened).name();
  }

  // For the C interface.
  [[nodiscard]] const tidepool_results* handle() const { return handle_.get(); }

 private:
  std::shared_ptr<tidepool_results> handle_;
};

}  // namespace tidepool
