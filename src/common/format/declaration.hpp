// What a simulation says about itself before it sends, and the checks that follow from it.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "common/codec/codec.hpp"
#include "common/format/attributes.hpp"
#include "common/format/over_time.hpp"
#include "common/format/run_id.hpp"

namespace tp {

constexpr size_t kMaxNameBytes = 80;
constexpr size_t kMaxFields = 256;
constexpr uint32_t kMaxBlocksPerStep = 1U << 19;  // Over all fields.
constexpr uint64_t kMaxBlockBytes = uint64_t{128} << 20;
constexpr uint64_t kMaxFieldCells = uint64_t{1} << 56;
constexpr uint64_t kMaxSteps = 1'000'000'000'000;
constexpr size_t kMaxPlugins = 16;  // For each field.

// kInvalid unless `name` is 1 to kMaxNameBytes of UTF-8 without control characters. `what` starts the
// message, as in "the simulation's name".
Result<> check_name(std::string_view what, std::string_view name);
// The same for text of any length, which may have the control characters in `allowed`.
Result<> check_text(std::string_view what, std::string_view text, std::string_view allowed = {});

enum class BoundKind : uint8_t { kLossless = 0, kAbsolute = 1, kRangeRelative = 2, kPointwise = 3 };

// As MSGPACK_DEFINE, but the last few members are written only if they are used. So whatever does not use
// them keeps its bytes, on which the digests of parts depend.
template <class... Members>
void pack_members(auto& packer, const std::tuple<Members...>& members, size_t unused) {
  size_t left = sizeof...(Members) - unused;
  packer.pack_array(left);
  std::apply([&](const auto&... member) { std::ignore = (... && (packer.pack(member), --left > 0)); },
             members);
}
void unpack_members(const msgpack::object& object, const auto& members) {
  std::apply([&](auto&... member) { msgpack::type::make_define_array(member...).msgpack_unpack(object); },
             members);
}

struct FieldAxis {
  std::string name;
  uint64_t length = 1;
  double origin = 0;
  double spacing = 1;
  bool stretched = false;
  bool operator==(const FieldAxis&) const = default;
  MSGPACK_DEFINE(name, length, origin, spacing, stretched)
};

struct FieldSpec {
  std::string name;
  uint8_t dimensions = 3;  // The grid's, 1 to 3. The unused leading entries of `shape` are 1.
  Extent shape{};
  Dtype dtype = Dtype::kFloat32;  // As stored.
  uint32_t blocks = 1;
  uint32_t every = 1;  // The field is in the steps whose index is a multiple of this.
  BoundKind bound = BoundKind::kLossless;
  double error = 0;
  CodecMode codec = CodecMode::kFast;
  std::optional<double> fill_value;
  bool holes = false;  // Cells that no block covers are allowed, and read as the fill value or NaN.
  std::string units;
  std::array<double, 3> origin{0, 0, 0};
  std::array<double, 3> spacing{1, 1, 1};
  std::optional<double> features_above;
  bool pictures = false;
  std::vector<std::string> plugins;
  bool is_static = false;  // The field is sent in the first step alone, and readers find it in every step.
  std::array<std::string, 3> axis_names{};  // Empty if none were given: see axis_name().
  // Set by normalize(): the axes whose coordinates are the values of the field that has the axis's name.
  std::array<bool, 3> stretched{};
  Attributes attributes;
  std::vector<FieldAxis> outer;  // The axes before the grid's three, if it has more: see axes_of().
  bool narrowed = false;         // Writers give it in double precision: see common/format/narrowing.hpp.
  std::array<bool, 3>
      nodal{};  // The grid's axes along which boxes share their faces: see common/format/nodal.hpp.
  std::array<bool, 3> periodic{};  // The grid's axes around which features wrap.
  OverTime over_time;
  bool recount = false;  // Only between helpers: the field's statistics are to be taken again from its cells.
  bool unstored = false;  // A derived field of which only the analyses are kept. It has no boxes.
  bool operator==(const FieldSpec&) const = default;  // False if either has a fill value of NaN.

  static auto members(auto& f) {
    return std::tie(f.name, f.dimensions, f.shape, f.dtype, f.blocks, f.every, f.bound, f.error, f.codec,
                    f.fill_value, f.holes, f.units, f.origin, f.spacing, f.features_above, f.pictures,
                    f.plugins, f.is_static, f.axis_names, f.stretched, f.attributes, f.outer, f.narrowed,
                    f.nodal, f.periodic, f.over_time, f.recount, f.unstored);
  }
  void msgpack_pack(auto& packer) const {
    const bool is_plain = periodic == decltype(periodic){} && over_time == OverTime{};
    pack_members(packer, members(*this), unstored ? 0 : recount ? 1 : is_plain ? 4 : 2);
  }
  void msgpack_unpack(const msgpack::object& object);

  // How many axes users see.
  [[nodiscard]] size_t rank() const { return outer.size() + dimensions; }
  // All its cells.
  [[nodiscard]] Box domain() const;
  // Whether only version 3 of a declaration can describe it.
  [[nodiscard]] bool needs_version_3() const;
};

// Those of a grid's three entries, or of a Point's five, that belong to the field's axes.
template <class T, size_t kSize>
std::vector<T> own_axes(const FieldSpec& field, const std::array<T, kSize>& values) {
  return std::vector<T>(values.end() - std::min(field.rank(), kSize), values.end());
}

// Users name a step by its number: first_step, first_step + step_stride, ... The pool and the store name it
// by its index: 0, 1, ...
using StepIndex = uint64_t;
// A block's place in a step: the blocks of the first field, then those of the second, and so on.
using Slot = uint32_t;

struct FieldBlock {
  uint32_t field = 0;  // Position in Declaration::fields.
  uint32_t block = 0;
};

// A field that the pool computes from each published step: see common/format/derived.hpp.
struct Derivation {
  std::string expression;
  FieldSpec field;  // Its name and options. It has one cell, and gets its grid from its operands.
  MSGPACK_DEFINE(expression, field)
};

struct Declaration {
  RunId id;
  int64_t first_step = 0;
  int64_t step_stride = 1;
  std::vector<FieldSpec> fields;  // Sorted by name: see normalize().
  Attributes attributes;
  // Unless 0, the run has no fields, and each of so many writers ends each step: see common/format/seats.hpp.
  uint32_t writers = 0;
  Expiry expiry;
  std::vector<Derivation> derived;  // Sorted by name.
  std::string keep_if;              // Unless empty, the pool drops the steps of which it is false: see
                                    // common/expression/condition.hpp.

  static auto members(auto& d) {
    return std::tie(d.id, d.first_step, d.step_stride, d.fields, d.attributes, d.writers, d.expiry, d.derived,
                    d.keep_if);
  }
  void msgpack_pack(auto& packer) const {
    pack_members(packer, members(*this),
                 !keep_if.empty()   ? 0
                 : !derived.empty() ? 1
                 : expiry.is_set()  ? 2
                                    : 3);
  }
  void msgpack_unpack(const msgpack::object& object);

  // kInvalid, naming the cause, for a step, field or block that was not declared.
  [[nodiscard]] Result<StepIndex> index_of(int64_t step) const;
  [[nodiscard]] Result<uint32_t> field_named(std::string_view name) const;
  [[nodiscard]] Result<Slot> slot_of(StepIndex index, uint32_t field, int64_t block) const;

  [[nodiscard]] int64_t step_number(StepIndex index) const;
  // "step 50", for messages that have no vote at hand to tell a whole step's number.
  [[nodiscard]] std::string step_name(StepIndex index) const;
  // Whether the field is sent in this step.
  [[nodiscard]] bool has_field(StepIndex index, uint32_t field) const {
    return fields[field].is_static ? index == 0 : index % fields[field].every == 0;
  }
  [[nodiscard]] bool has_static_fields() const { return std::ranges::any_of(fields, &FieldSpec::is_static); }
  [[nodiscard]] Slot slot_count() const;               // Over all fields.
  [[nodiscard]] FieldBlock block_at(Slot slot) const;  // Requires slot < slot_count().
  [[nodiscard]] const FieldSpec& field_at(Slot slot) const { return fields[block_at(slot).field]; }
  [[nodiscard]] uint64_t raw_bytes(Slot slot, const Box& box) const {
    return box.cells() * size_of(field_at(slot).dtype);
  }
  // The step's full declared set, ascending. Empty if no field is due in it.
  [[nodiscard]] std::vector<Slot> slots_in(StepIndex index) const;
  [[nodiscard]] size_t blocks_in(StepIndex index) const;  // How many those are.
  [[nodiscard]] size_t attribute_bytes() const;           // The run's and the fields'.
  // As etcd and every helper keep it: long attributes, which only readers need, give way to their digest.
  [[nodiscard]] Declaration abridged() &&;
  // Raw size of all fields.
  [[nodiscard]] double step_bytes() const;
  // kInvalid unless the step has this slot, and the box lies in the domain and within kMaxBlockBytes.
  [[nodiscard]] Result<> check_block(StepIndex index, Slot slot, const Box& box) const;
};

// Checks every name, limit and enum of an untrusted declaration, and sorts its fields. kInvalid names the
// cause.
Result<Declaration> normalize(Declaration declaration);
// The same for one field, but for what only a declaration can check: `blocks`, `every` and `stretched`.
Result<> normalize_field(FieldSpec& field);

// Empty if two normalized declarations agree. Otherwise says what differs, with both values.
std::string describe_difference(const Declaration& existing, const Declaration& offered);
std::string describe_difference(const FieldSpec& existing, const FieldSpec& offered);

// The store's `declaration` file. Whoever creates it first has declared the run.
struct RunInfo {
  Declaration declaration;
  std::string owner;      // The user whose key declared it; empty for the pool's own key.
  uint64_t sequence = 0;  // Greater than that of every run of this name that existed then.
  bool has_intact_mark =
      false;                   // It was declared with layout::intact(), so that file's absence has a meaning.
  bool knows_nesting = false;  // Its declarer did, so its uid does not look nested by chance.
  MSGPACK_DEFINE(declaration, owner, sequence, has_intact_mark, knows_nesting)

  // The lowest whose readers would not misread the run.
  [[nodiscard]] uint16_t format_version() const;
};

}  // namespace tp
