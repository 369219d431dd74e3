// One published step. It is immutable, cheap to copy and safe to share between threads.
#pragma once

#include "reader/selection.hpp"
#include "store/results.hpp"

namespace tp {

// What a cell that no block covers reads as: the fill value, or NaN. Integers with neither have no holes.
double hole_value(const FieldSpec& field);

class Step {
 public:
  // `first` is the manifest of the run's first step, and needed only if the run has static fields.
  Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info,
       std::shared_ptr<const Manifest> manifest, std::shared_ptr<const Manifest> first);

  [[nodiscard]] const Declaration& declaration() const { return info_->declaration; }
  [[nodiscard]] const Manifest& manifest() const { return *manifest_; }
  [[nodiscard]] int64_t number() const { return declaration().step_number(manifest_->step); }

  // Those that are due in this step, and the static ones. Valid while a copy of the step lives, as below.
  [[nodiscard]] std::vector<const FieldResult*> fields() const;
  // kNotFound if the field is not declared, or not one of those.
  [[nodiscard]] Result<const FieldResult*> field(std::string_view name) const;
  // `field` is one of this step's, here and below.
  [[nodiscard]] const FieldSpec& spec(const FieldResult& field) const {
    return declaration().fields[field.field];
  }

  // Fills `values`, a C-order array of cells.count in the field's type. Reads only the chunks that hold
  // a selected cell, on up to `threads` threads (0: as many as are useful). Blocks.
  // kInvalid if a cell lies outside the field, or `values` has another size.
  Result<> read(const FieldResult& field, const Selection& cells, std::span<std::byte> values,
                unsigned threads = 0) const;
  Result<> read(const FieldResult& field, const Box& box, std::span<std::byte> values,
                unsigned threads = 0) const {
    return read(field, Selection::all_of(box), values, threads);
  }

  // Where the cells lie along one of a field's three axes. Blocks.
  [[nodiscard]] Result<std::vector<double>> coordinates(const FieldSpec& field, size_t axis) const;

  // Checked against its checksum. kNotFound if the field has none of this name. Blocks.
  [[nodiscard]] Result<Buffer> attachment(const FieldResult& field, std::string_view name) const;

 private:
  [[nodiscard]] const Manifest& manifest_with(uint32_t field) const;
  [[nodiscard]] const FieldResult* find(uint32_t field) const;
  [[nodiscard]] std::string key_of(const FieldResult& field, uint32_t file) const;
  [[nodiscard]] Error explain(const FieldResult& field, const Error& error) const;

  std::shared_ptr<Store> store_;
  std::shared_ptr<const RunInfo> info_;
  std::shared_ptr<const Manifest> manifest_;
  std::shared_ptr<const Manifest> first_;
};

}  // namespace tp
