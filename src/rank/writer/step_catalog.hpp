// What one writer has put into one step, for checking each new array against it and against the limits.
#pragma once

#include <unordered_map>

#include "common/format/part.hpp"
#include "rank/writer/known_fields.hpp"
#include "rank/writer/lasting_marks.hpp"
#include "rank/writer/placement.hpp"

namespace tp {

constexpr uint64_t kMaxCallBytes = uint64_t{4} << 30;

// Unchecked. A scalar is an array of one cell, and a text one of bytes.
struct UserPut {
  FieldSpec field;
  ArrayKind kind = ArrayKind::kBoxes;
  int64_t level = 0;
  UserArray array;
};

// One call: a put of one array, or an append of a table's columns.
struct UserCall {
  std::span<UserPut> arrays;
  std::optional<std::string_view> table;
};

// A checked array, or a box of one, in the caller's memory.
struct StepPiece {
  const FieldSpec* field = nullptr;  // It lives, unchanged, as long as its catalog.
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  Box box;
  ArrayView values;
  Inset inset{};
  Rim rim = 0;  // Set as it is cut. Before, `values` has all the given layers, and then those of the rim.

  [[nodiscard]] size_t stored_bytes() const { return values.cells() * size_of(field->dtype); }
};

// Its errors are kInvalid, and name the cause.
class StepCatalog {
 public:
  StepCatalog(const LastingMarks& earlier, StepIndex step) : earlier_(earlier), step_(step) {}

  // Takes the field out of `put`. Placing the same array again changes nothing.
  Result<StepPiece> place(UserPut& put, KnownFields& of_run);
  // Makes room in a table for the rows of one call, and returns the first.
  Result<uint64_t> add_rows(std::string_view table, std::span<const UserPut> columns);
  // Of a field, or of the run if `owner` is empty. Only for the run may a later value replace an earlier one.
  Result<> add_attributes(const std::string& owner, Attributes attributes);
  [[nodiscard]] StepAttributes given_marks() const;
  [[nodiscard]] const StepAttributes& attributes() const { return attributes_; }
  [[nodiscard]] size_t attribute_bytes() const { return attribute_bytes_; }
  StepAttributes take_attributes() { return std::move(attributes_); }

 private:
  struct Entry {
    ArrayKind kind = ArrayKind::kBoxes;
    std::map<uint32_t, FieldRef> levels;
    Attributes mark;              // What held at its first put. It is the only attribute that `levels` have.
    std::optional<Digest> value;  // Of a scalar or a text.
  };
  struct Table {
    std::vector<std::string> columns;  // Sorted.
    uint64_t rows = 0;
  };

  static Result<const FieldSpec*> enter(Entry& entry, UserPut& put, KnownFields& of_run);
  // Gives the put's field, checked against all that the step has of it.
  Result<const FieldSpec*> describe(UserPut& put, KnownFields& of_run);

  const LastingMarks& earlier_;
  StepIndex step_;
  std::unordered_map<std::string, Entry> fields_;
  std::map<std::string, Table, std::less<>> tables_;
  StepAttributes attributes_;
  size_t attribute_bytes_ = 0;
};

}  // namespace tp
