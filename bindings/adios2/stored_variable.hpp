// The fields of a published step, as ADIOS2 variables. All axes are in C order.
#pragma once

#include <adios2/common/Selection.h>

#include <set>
#include <tidepool/results.hpp>

#include "stored_form.hpp"

namespace tp::adios {

class StoredVariable {
 public:
  struct Box {
    Dims start;
    Dims count;
    size_t writer = 0;
    size_t first_row = 0;  // If it is kept as rows.
  };

  // Every variable of a step, by its name in ADIOS2.
  static std::map<std::string, StoredVariable> all_in(const tidepool::Step& step, const Attributes& notes);

  [[nodiscard]] const std::string& type() const { return type_; }
  // Empty for a value and for a local array.
  [[nodiscard]] const Dims& shape() const { return shape_; }
  [[nodiscard]] bool is_value() const { return kind_ == adios2::ShapeID::GlobalValue; }
  [[nodiscard]] bool is_local() const { return kind_ == adios2::ShapeID::LocalArray; }

  const std::vector<Box>& blocks();
  const adios2::MinMaxStruct& extremes();
  // Of a value: its address, which lasts as long as this object. That of a text is a `const char**`.
  void* value();

  // The block that a selection names, or else the whole array.
  Box frame(const adios2::core::Selection& selection);
  // Reads a box whose start counts from that of `frame`. Throws if it does not lie within that.
  void read(const Box& frame, Dims start, const Dims& count, void* values, const Window& memory) const;

 private:
  StoredVariable(tidepool::Step step, std::string field);
  void read_blocks_table(const std::string& table, const std::vector<std::string>& fields);
  bool may_be_infinite();
  void read_cells(const Dims& start, const Dims& count, void* values) const;

  tidepool::Step step_;
  std::string field_;
  tidepool_results_field info_;
  std::string type_;
  size_t cell_bytes_ = 0;
  adios2::ShapeID kind_ = adios2::ShapeID::GlobalArray;
  Dims shape_;
  std::optional<std::vector<Box>> blocks_;
  std::optional<adios2::MinMaxStruct> extremes_;
  std::shared_ptr<std::optional<std::set<std::string>>> infinite_fields_;  // Of the step, once one has asked.
  std::complex<double> number_;                                            // Room for any type.
  std::string text_;
  const char* letters_ = nullptr;
};

}  // namespace tp::adios
