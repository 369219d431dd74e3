// One published step. It is immutable, cheap to copy and safe to share between threads.
#pragma once

#include "common/store/lasting_attributes.hpp"
#include "results/reader/read_cells.hpp"
#include "results/reader/step_fields.hpp"

namespace tp {

// A step takes two or three requests, one after the other. So whoever reads many keeps this many under way,
// which is as many connections as an S3 store keeps open.
constexpr size_t kStepsAtOnce = 64;

class Step {
 public:
  // Gives all attachments of a summary, end to end. Blocks.
  using ReadAttachments = std::function<Result<Buffer>()>;

  // With `of_summary`, the step has been dropped and this is its summary.
  Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info, StepFields fields,
       std::shared_ptr<AttributeHistory> attributes, ReadAttachments of_summary = nullptr);

  // False for a summary, which has no boxes, and no attributes but those of the declaration.
  [[nodiscard]] bool has_values() const { return !of_summary_; }

  // The run's. That of a whole step also has the step's own fields, each on its coarsest level. A column, a
  // scalar or a text is a field of one axis.
  [[nodiscard]] const Declaration& declaration() const { return fields_->declaration(); }
  [[nodiscard]] const Manifest& manifest() const { return fields_->manifest(); }
  [[nodiscard]] int64_t number() const { return number_of(manifest()); }
  // Each field's levels, kind and error, without a request.
  [[nodiscard]] const StepFields& outline() const { return *fields_; }
  // The same step, whose declaration and fields also have the attributes that came with whole steps. Blocks.
  [[nodiscard]] Result<Step> with_attributes() const;

  // Those that are in this step, and the static ones, each on its coarsest level. Valid while a copy of the
  // step lives. For a whole step this and the next call block, the first time.
  [[nodiscard]] Result<std::vector<const FieldResult*>> fields() const;
  // kNotFound if the field is not one of those, or lacks the level.
  [[nodiscard]] Result<const FieldResult*> field(std::string_view name,
                                                 std::optional<uint32_t> level = {}) const;
  // The same, but only its id in the outline.
  [[nodiscard]] Result<uint32_t> id_of(std::string_view name, std::optional<uint32_t> level = {}) const;
  // Several by their ids. Neighbours by name and level take one request.
  [[nodiscard]] Result<std::vector<const FieldResult*>> load(std::span<const uint32_t> ids) const;
  // kInvalid if the field is no text. Blocks.
  [[nodiscard]] Result<std::string> text(std::string_view name) const;
  // `field` is one of this step's, here and below.
  [[nodiscard]] const FieldSpec& spec(const FieldResult& field) const { return fields_->spec(field.field); }

  // Fills `values`, a C-order array of cells.lengths() in the field's type. Reads only the chunks that hold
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
  [[nodiscard]] int64_t number_of(const Manifest& manifest) const;
  [[nodiscard]] bool is_dropped(const FieldResult& field) const;
  [[nodiscard]] std::string key_of(const FieldResult& field, uint32_t file) const;
  [[nodiscard]] Error explain(const Manifest& holder, const Error& error) const;
  [[nodiscard]] Error explain(const FieldResult& field, const Error& error) const {
    return explain(*fields_->entry(field.field).manifest, error);
  }

  std::shared_ptr<Store> store_;
  std::shared_ptr<const RunInfo> info_;
  std::shared_ptr<const StepFields> fields_;
  std::shared_ptr<AttributeHistory> attributes_;
  ReadAttachments of_summary_;
};

}  // namespace tp
