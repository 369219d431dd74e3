#include "stored_variable.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tp::adios {
namespace {

// By tidepool_dtype.
constexpr std::array kTypeNames{"float",    "double",        "int8_t",        "uint8_t", "int16_t",
                                "uint16_t", "int32_t",       "uint32_t",      "int64_t", "uint64_t",
                                "uint8_t",  "float complex", "double complex"};

bool counts_infinities(const nlohmann::json& described) {
  if (described.is_object() && described.value("inf_count", 0.0) > 0) return true;
  return described.is_structured() && std::any_of(described.begin(), described.end(), counts_infinities);
}

// On any level.
std::set<std::string> infinite_fields_in(const tidepool::Step& step) {
  std::set<std::string> found;
  const nlohmann::json described = nlohmann::json::parse(step.json());
  for (const auto& [name, field] : described.at("fields").items()) {
    if (counts_infinities(field)) found.insert(name);
  }
  return found;
}

}  // namespace

StoredVariable::StoredVariable(tidepool::Step step, std::string field)
    : step_(std::move(step)),
      field_(std::move(field)),
      info_(step_.field(field_)),
      type_(kTypeNames.at(info_.dtype)) {
  with_type(type_, [&]<class T>(const T&) { cell_bytes_ = sizeof(T); });
  const tidepool_results_kind kind = step_.kind(field_);
  if (kind == TIDEPOOL_KIND_TEXT) type_ = adios2::GetType<std::string>();
  if (kind == TIDEPOOL_KIND_TEXT || (kind == TIDEPOOL_KIND_SCALAR && info_.components == 1)) {
    kind_ = adios2::ShapeID::GlobalValue;
    blocks_.emplace(1);
    return;
  }
  shape_ = step_.shape(field_);
  if (info_.components > 1) shape_.push_back(info_.components);
}

std::map<std::string, StoredVariable> StoredVariable::all_in(const tidepool::Step& step,
                                                             const Attributes& notes) {
  const std::vector<std::string> fields = step.fields();
  const auto has = [&](const std::string& field) { return std::ranges::binary_search(fields, field); };
  const bool is_ours = has(kNotesField);
  if (is_ours && step.read<uint8_t>(kNotesField) != std::vector{kFormatVersion})
    refuse("step {} was written by a newer version of the engine", step.number());

  std::map<std::string, StoredVariable> all;
  const auto infinite_fields = std::make_shared<std::optional<std::set<std::string>>>();
  const auto add = [&](const std::string& name, StoredVariable variable) {
    variable.infinite_fields_ = infinite_fields;
    const Note note = noted(notes, "variable", {name});
    if (note.type == adios2::GetType<char>() && variable.info_.dtype == tidepool::dtype_of<char>())
      variable.type_ = note.type;
    all.emplace(note.name, std::move(variable));
  };
  for (const std::string& field : fields) {
    if (field == kNotesField) continue;
    if (is_ours && step.kind(field) == TIDEPOOL_KIND_ROWS) {
      const std::string table = field.substr(0, field.rfind('/'));
      const std::string column = field.substr(table.size() + 1);
      if (column != kLocalColumn && column != kJoinedColumn) continue;
      StoredVariable variable(step, field);
      variable.kind_ = column == kLocalColumn ? adios2::ShapeID::LocalArray : adios2::ShapeID::JoinedArray;
      variable.read_blocks_table(blocks_table(table) + '/', fields);
      add(table, std::move(variable));
      continue;
    }
    for (const uint32_t level : step.levels(field))
      add(level == 0 ? field : fmt::format("level{}/{}", level, field),
          {level == 0 ? step : step.level(level), field});
  }
  return all;
}

void StoredVariable::read_blocks_table(const std::string& table, const std::vector<std::string>& fields) {
  std::vector<Box>& blocks = blocks_.emplace();
  for (const uint64_t writer : step_.read<uint64_t>(table + kWriterColumn))
    blocks.push_back({.writer = writer});
  for (size_t axis = 0; axis == 0 || std::ranges::binary_search(fields, table + count_column(axis)); ++axis) {
    const std::vector<uint64_t> counts = step_.read<uint64_t>(table + count_column(axis));
    for (size_t i = 0; i < blocks.size(); ++i) blocks[i].count.push_back(counts.at(i));
  }
  shape_ = blocks.at(0).count;
  shape_[0] = 0;
  size_t rows = 0;
  for (Box& block : blocks) {
    block.start.resize(block.count.size());
    block.start[0] = is_local() ? 0 : shape_[0];
    block.first_row = rows;
    shape_[0] += block.count[0];
    rows += cells_in(block.count);
  }
  if (is_local()) shape_.clear();
}

const std::vector<StoredVariable::Box>& StoredVariable::blocks() {
  if (blocks_) return *blocks_;
  std::vector<Box> found;
  for (const tidepool_results_box& stored : step_.boxes(field_)) {
    Box& box = found.emplace_back(Box{Dims(shape_.size()), shape_, stored.writer});
    std::copy_n(stored.start, info_.dimensions, box.start.begin());
    std::copy_n(stored.shape, info_.dimensions, box.count.begin());
  }
  return blocks_.emplace(std::move(found));
}

bool StoredVariable::may_be_infinite() {
  if (info_.count == cells_in(step_.shape(field_)) * info_.components) return false;
  if (!*infinite_fields_) *infinite_fields_ = infinite_fields_in(step_);
  return (*infinite_fields_)->contains(field_);
}

const adios2::MinMaxStruct& StoredVariable::extremes() {
  if (extremes_) return *extremes_;
  adios2::MinMaxStruct found{};
  with_type(type_, [&]<class T>(const T&) {
    if constexpr (std::is_arithmetic_v<T> && tidepool::Value<T>) {
      // The analysis has doubles, which round the largest integers, and leaves out infinite values.
      const bool is_exact =
          std::floating_point<T> ? !may_be_infinite() : !(std::max(-info_.min, info_.max) >= 0x1p53);
      if (is_exact && info_.count == 0) return;
      std::vector<T> values = is_exact ? std::vector{static_cast<T>(info_.min), static_cast<T>(info_.max)}
                                       : step_.read<T>(field_);
      std::erase_if(values, [](T value) { return std::isnan(value); });
      if (values.empty()) return;
      const auto [least, most] = std::ranges::minmax(values);
      std::memcpy(&found.MinUnion, &least, sizeof(T));
      std::memcpy(&found.MaxUnion, &most, sizeof(T));
    }
  });
  return extremes_.emplace(found);
}

void* StoredVariable::value() {
  if (type_ != adios2::GetType<std::string>()) {
    read_cells({0}, {1}, &number_);
    return &number_;
  }
  if (letters_ == nullptr) text_ = step_.text(field_);
  letters_ = text_.c_str();
  return static_cast<void*>(&letters_);
}

StoredVariable::Box StoredVariable::frame(const adios2::core::Selection& selection) {
  const bool is_block =
      selection.HasBlockSelection() && selection.GetSelectionType() == adios2::SelectionType::All;
  if (!is_local() && !is_block) return {Dims(shape_.size()), shape_};
  if (selection.GetBlockID() >= blocks().size())
    refuse("variable {} has {} blocks, and so no block {}", quoted_text(field_), blocks().size(),
           selection.GetBlockID());
  return blocks()[selection.GetBlockID()];
}

void StoredVariable::read(const Box& frame, Dims start, const Dims& count, void* values,
                          const Window& memory) const {
  Window{frame.count, start}.require_room(count, "selection", field_);
  if (cells_in(count) == 0) return;
  // The store gives whole cells of a field, and whole planes of an array that is kept as rows.
  const bool has_boxes = kind_ == adios2::ShapeID::GlobalArray;
  Window fetched{frame.count, start};
  const size_t first_row = frame.first_row + start[0] * fetched.stride(0);
  for (int axis = 0; axis < info_.dimensions; ++axis) {
    fetched.shape[axis] = count[axis];
    fetched.start[axis] = 0;
    start[axis] += frame.start[axis];
  }
  const bool is_direct = fetched.shape == count && memory.shape == count;
  std::vector<std::byte> buffer(is_direct ? 0 : cells_in(fetched.shape) * cell_bytes_);
  read_cells(has_boxes ? start : Dims{first_row}, has_boxes ? fetched.shape : Dims{cells_in(fetched.shape)},
             is_direct ? values : buffer.data());
  if (!is_direct) copy_box(buffer.data(), fetched, values, memory, count, cell_bytes_);
}

void StoredVariable::read_cells(const Dims& start, const Dims& count, void* values) const {
  const tidepool::Cells cells{{start.begin(), start.begin() + info_.dimensions},
                              {count.begin(), count.begin() + info_.dimensions}};
  with_type(type_, [&]<class T>(const T&) {
    if constexpr (tidepool::Value<T>)
      step_.read(field_, cells, std::span(static_cast<T*>(values), cells_in(count)));
  });
}

}  // namespace tp::adios
