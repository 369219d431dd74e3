// Writing whole steps from C++20, over <tidepool/steps.h>. Include <tidepool/tidepool.hpp>.
#pragma once

#include <tidepool/steps.h>

#include <tidepool/types.hpp>

namespace tidepool {

namespace detail {

// A tidepool_array, with what it points to beyond the Field and the values. Their type is the field's.
class CArray {
 public:
  CArray() = default;
  CArray(const CArray&) = delete;
  CArray& operator=(const CArray&) = delete;

  tidepool_array describe(const Field& given, const tidepool_block& cells) {
    field_ = c_field(given, lists_);
    field_.dtype = static_cast<int32_t>(cells.dtype);
    field_.components = static_cast<int32_t>(cells.components);
    if (cells.dimensions == 0) field_.dimensions = 0;
    tidepool_array array{};
    array.struct_size = sizeof array;
    array.field = &field_;
    array.values = cells.values;
    array.component_stride = cells.component_stride;
    std::ranges::copy(cells.more_start, std::ranges::copy(cells.start, array.start).out);
    std::ranges::copy(cells.more_shape, std::ranges::copy(cells.shape, array.shape).out);
    std::ranges::copy(cells.more_strides, std::ranges::copy(cells.strides, array.strides).out);
    return array;
  }

 private:
  FieldLists lists_;
  tidepool_field field_{};
};

}  // namespace detail

// A view of one column of rows, such as {{.name = "x", .abs_error = 1e-5}, xs}. Its field needs no shape.
struct Column {
  template <Value T>
  Column(Field described, const Array<T>& rows) : field(std::move(described)) {
    rows.describe(cells);
  }
  template <Value T>
  Column(Field described, const std::vector<T>& rows)
      : Column(std::move(described), Array<T>(rows.data(), rows.size())) {}

  Field field;
  tidepool_block cells{};
};

// One writer's attempt at one step, from Simulation::step(). Any thread may use it. It is abandoned if a call
// fails to add to it, or an exception destroys it. The type and components of a field are those of its
// values.
class StepWriter {
 public:
  StepWriter(std::shared_ptr<tidepool_sim> sim, int64_t number, const Label& label) : sim_(std::move(sim)) {
    check(tidepool_step_begin(sim_.get(), number, detail::address_of(label.time),
                              detail::address_of(label.cycle), &step_));
  }
  StepWriter(StepWriter&&) = default;
  StepWriter& operator=(StepWriter&&) = default;
  ~StepWriter() {
    if (sim_ && std::uncaught_exceptions() > exceptions_) tidepool_step_abandon(step_, "of an exception");
  }

  // Copies a box. The field has the shape of this level.
  template <Value T>
  void put(const Field& field, Axes start, const Array<T>& data, int64_t level = 0,
           double seconds = TIDEPOOL_FOREVER) const {
    tidepool_block cells{};
    data.describe(cells);
    if (start.size() != cells.dimensions || field.shape.size() != cells.dimensions)
      refuse("field '" + field.name + "': its shape, the start and the data need the same number of axes");
    start.copy_to(cells.start, cells.more_start);
    put_cells(field, cells, level, nullptr, seconds);
  }

  // A scalar or a text.
  template <Value T>
  void put(const std::string& name, T value, const std::string& units = {}) const {
    put(Field{.name = name, .units = units}, value);
  }
  template <Value T>
  void put(const Field& field, T value) const {
    tidepool_block cells{};
    cells.values = &value;
    cells.dtype = dtype_of<T>();
    put_cells(field, cells, 0, nullptr, TIDEPOOL_FOREVER);
  }
  void put(const std::string& name, const std::string& text) const {
    if (text.find('\0') != std::string::npos) refuse("text '" + name + "' contains a NUL character");
    put_cells({.name = name}, {}, 0, text.c_str(), TIDEPOOL_FOREVER);
  }

  // Copies rows with no global place. They are read as the fields "TABLE/COLUMN".
  void append(const std::string& table, const std::vector<Column>& columns,
              double seconds = TIDEPOOL_FOREVER) const {
    std::vector<detail::CArray> referents(columns.size());
    std::vector<tidepool_array> arrays;
    for (const auto& [field, cells] : columns) {
      if (cells.dimensions != 1) refuse("column '" + field.name + "' must have one axis");
      arrays.push_back(referents[arrays.size()].describe(field, cells));
    }
    check(tidepool_step_append(step_, table.c_str(), arrays.data(), arrays.size(), seconds));
  }

  // Attributes of the run, which hold from this step on.
  void set_attributes(const Attributes& attributes) const {
    const std::vector<tidepool_attribute> described = detail::c_attributes(attributes);
    check(tidepool_step_attributes(step_, described.data(), described.size()));
  }

  // Ends the step, which is then sent in the background until it is saved.
  void submit() const { check(tidepool_step_submit(step_)); }
  // Ends it with one attempt, answered within 2 s. Repeat that unless it is saved.
  [[nodiscard]] Outcome end() const { return detail::outcome_of(tidepool_step_end(step_)); }
  void abandon() const { check(tidepool_step_abandon(step_, nullptr)); }

 private:
  void put_cells(const Field& field, const tidepool_block& cells, int64_t level, const char* text,
                 double seconds) const {
    detail::CArray referents;
    tidepool_array array = referents.describe(field, cells);
    array.level = level;
    array.text = text;
    check(tidepool_step_put(step_, &array, seconds));
  }

  [[noreturn]] void refuse(const std::string& why) const {
    tidepool_step_abandon(step_, why.c_str());
    throw Error(TIDEPOOL_INVALID, why);
  }

  std::shared_ptr<tidepool_sim> sim_;
  tidepool_step step_{};
  int exceptions_ = std::uncaught_exceptions();
};

}  // namespace tidepool
