// One published step. It is immutable, cheap to copy and safe to share between threads.
#pragma once

#include "reader/selection.hpp"
#include "store/results.hpp"

namespace tp {

// What a cell that no block covers reads as: the fill value, or NaN.
double hole_value(const FieldSpec& field);

class Step {
 public:
  Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info, Manifest manifest);

  [[nodiscard]] const Declaration& declaration() const { return info_->declaration; }
  [[nodiscard]] const Manifest& manifest() const { return *manifest_; }
  [[nodiscard]] int64_t number() const { return declaration().step_number(manifest_->step); }

  // kNotFound if the field is not declared, or not due in this step. Valid while a copy of the step lives.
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
    return read(field, Selection{box.start, box.extent}, values, threads);
  }

  // Checked against its checksum. kNotFound if the field has none of this name. Blocks.
  [[nodiscard]] Result<Buffer> attachment(const FieldResult& field, std::string_view name) const;

 private:
  [[nodiscard]] std::string key_of(uint32_t file) const;
  [[nodiscard]] Error explain(const Error& error) const;

  std::shared_ptr<Store> store_;
  std::shared_ptr<const RunInfo> info_;
  std::shared_ptr<const Manifest> manifest_;
};

}  // namespace tp
