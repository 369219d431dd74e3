// Adds up the sums of a whole step's packs, and finds where its writers disagree. No I/O.
#pragma once

#include "common/format/manifest.hpp"
#include "common/format/part_sum.hpp"

namespace tp {

constexpr uint64_t kBytesToArrangeABox = 400;

// The parts of one pack that count.
struct SummedPack {
  std::string file;
  std::map<uint32_t, const PackEntry*> parts;  // By their positions in it.
  PartSum sum;                                 // Once added, it has no fields or attributes.

  [[nodiscard]] bool has_only_attributes() const {
    return std::ranges::all_of(parts,
                               [](const auto& part) { return tp::has_only_attributes(part.second->header); });
  }
  [[nodiscard]] uint32_t seat(uint32_t part) const { return seat_of(parts.at(part)->header.slot); }
};

// What the lowest seat says, and the lowest seat that says otherwise, whatever the order of their words.
template <class T>
class Testimony {
 public:
  using Word = std::pair<uint32_t, T>;

  void add(Word word, const auto& agree) {
    if (!first_) {
      first_ = std::move(word);
    } else if (agree(first_->second, word.second)) {
      first_->first = std::min(first_->first, word.first);
    } else {
      if (word.first < first_->first) std::swap(word, *first_);
      if (!dissent_ || word.first <= dissent_->first) dissent_ = std::move(word);
    }
  }
  [[nodiscard]] const Word& first() const { return *first_; }
  [[nodiscard]] const std::optional<Word>& dissent() const { return dissent_; }

 private:
  std::optional<Word> first_;
  std::optional<Word> dissent_;
};

using FieldMarks = Attributes;  // The `missing_value` of each field that has one, by the field's name.

struct FieldKind {
  ArrayKind kind = ArrayKind::kBoxes;
  FieldSpec spec;
};

struct AttributeWord {
  RepeatedAttribute stand_in;
  std::optional<Attribute> value;  // Unless every writer, of an earlier release, has only named it.
};

// One field on one level, over all packs.
struct FieldTotal {
  Testimony<FieldKind> form;
  Testimony<std::string> value;
  std::map<std::optional<double>, uint32_t> marks;  // Three at most, each with a seat that has cells.
  std::optional<uint32_t> without_fill;             // The lowest seat whose form has no fill value.
  Stats stats;
  double error = 0;
  // Each with its pack's position. They have no statistics or values.
  std::vector<std::pair<uint32_t, std::unique_ptr<const FieldSum>>> terms;
  uint64_t boxes = 0;
  uint64_t bytes = 0;  // Of memory.
};

// Of the fields in a range of names, which it shortens as they outgrow its bytes.
struct StepSum {
  NameRange range;
  size_t names_before = 0;  // In earlier ranges.
  uint64_t arrays_before = 0;
  // Of a run of release 0.3.0, whose writers need not give a lossy field's fill value or know its mark.
  bool may_lack_fill = false;
  FieldMarks marks;  // Those that hold in the step.
  std::vector<std::unique_ptr<const SummedPack>> packs;
  std::map<std::pair<std::string, uint32_t>, FieldTotal> fields;  // By name and level.
  std::map<AttributeName, Testimony<AttributeWord>> attributes;

  std::map<AttributeName, size_t> attribute_sizes;  // Of the largest value of each.
  uint64_t attribute_bytes = 0;  // Their total. No further attribute is kept once it is past the limit.
  uint64_t field_bytes = 0;
  uint64_t layout_bytes = 0;

  void add(SummedPack pack);
  // With no packs yet. This range must have an end.
  [[nodiscard]] StepSum next_range() const;
  // With the arranging of its largest field, which cannot be done in pieces.
  [[nodiscard]] uint64_t memory_to_draft() const;
  // Why the step can never be published, if that shows without a look at its boxes.
  [[nodiscard]] std::optional<TilingFault> find_disagreement() const;
};

// The same, from the headers of the step's parts alone.
std::optional<TilingFault> find_number_clash(std::span<const PackedRecord> parts);

}  // namespace tp
