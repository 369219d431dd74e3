// Adds up the sums of a whole step's packs, and finds where its writers disagree. No I/O.
#pragma once

#include "common/format/manifest.hpp"
#include "common/format/part_sum.hpp"

namespace tp {

// The parts of one pack that count.
struct SummedPack {
  std::string file;
  std::map<uint32_t, const PackEntry*> parts;  // By their positions in it.
  PartSum sum;                                 // Once added, it has no statistics, values or attributes.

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

struct FieldKind {
  ArrayKind kind = ArrayKind::kBoxes;
  FieldSpec spec;
};

// One field on one level, over all packs.
struct FieldTotal {
  Testimony<FieldKind> form;
  Testimony<std::string> value;
  Stats stats;
  double error = 0;
  std::vector<std::pair<uint32_t, const FieldSum*>> terms;  // Each with its pack's position.
};

struct StepSum {
  std::vector<std::unique_ptr<const SummedPack>> packs;
  std::map<std::pair<std::string, uint32_t>, FieldTotal> fields;                   // By name and level.
  std::map<std::pair<std::string, std::string>, Testimony<Attribute>> attributes;  // By field and name.

  void add(SummedPack pack);
  // Why the step can never be published, if that shows without a look at its boxes.
  [[nodiscard]] std::optional<TilingFault> find_disagreement() const;
};

// The same, from the headers of the step's parts alone.
std::optional<TilingFault> find_number_clash(std::span<const PackedRecord> parts);

}  // namespace tp
