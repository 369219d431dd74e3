#include "export/vtk_file.hpp"

#include <fmt/format.h>

#include <cstring>
#include <sstream>

#include "export/vtk_values.hpp"
#include "format/axes.hpp"

namespace tp {
namespace {

using Fields = std::vector<VtkArray>;

const char* vtk_type(Dtype dtype) {
  constexpr std::array kNames{"Float32", "Float64", "Int8",   "UInt8", "Int16",
                              "UInt16",  "Int32",   "UInt32", "Int64", "UInt64"};
  return kNames.at(static_cast<size_t>(scalar_of(dtype)));
}

// What `of_axis` gives for the grid's x, y and z.
template <class OfAxis>
std::string xyz(const VtkGrid& grid, OfAxis of_axis) {
  return fmt::format("{} {} {}", of_axis(grid[2]), of_axis(grid[1]), of_axis(grid[0]));
}

// Arrays that are small enough to hold. They too go after the XML, where no name can disturb VTK's parser.
class SmallArrays {
 public:
  template <class Values>
  void add(pugi::xml_node parent, const std::string& name, const char* type, size_t tuples,
           const Values& values) {
    add_element(parent, "DataArray",
                {{"type", type},
                 {"Name", name},
                 {"NumberOfTuples", std::to_string(tuples)},
                 {"format", "appended"},
                 {"offset", std::to_string(bytes_.size())}});
    const ByteSpan raw = std::as_bytes(std::span(values));
    const uint64_t size = raw.size();
    bytes_.append(Buffer::borrow(std::as_bytes(std::span(&size, 1))).text())
        .append(Buffer::borrow(raw).text());
  }

  void add(pugi::xml_node parent, const std::string& name, const Attribute& note) {
    if (!note.integers.empty()) return add(parent, name, "Int64", note.integers.size(), note.integers);
    if (!note.reals.empty()) return add(parent, name, "Float64", note.reals.size(), note.reals);
    add(parent, name, "String", 1, note.text + '\0');
  }

  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  std::string bytes_;
};

// XML has no way to write these two characters, which a name may have.
std::string xml_name(std::string name) {
  for (const auto& [character, encoded] :
       {std::pair("\uFFFE", "%EF%BF%BE"), std::pair("\uFFFF", "%EF%BF%BF")}) {
    for (size_t at = 0; (at = name.find(character, at)) != std::string::npos;)
      name.replace(at, std::strlen(character), encoded);
  }
  return name;
}

// Labels, units and attributes. A field's are named FIELD.NAME. One whose name an earlier one has takes
// underscores at its end until it differs.
Attributes notes_on(const Step& step, const Fields& fields) {
  Attributes notes;
  std::vector<std::pair<std::string, Attribute>> displaced;
  const auto add = [&](const std::string& name, const Attribute& note) {
    if (!notes.emplace(xml_name(name), note).second) displaced.emplace_back(xml_name(name), note);
  };
  const auto add_those_of = [&](const FieldResult& result) {
    const FieldSpec& field = step.spec(result);
    if (!field.units.empty()) add(field.name + ".units", {field.units});
    Attributes attributes = field.attributes;
    ErrorBound error;
    error.add(field, result);
    error.note_in(attributes);
    for (const auto& [name, attribute] : attributes) add(field.name + "." + name, attribute);
  };
  const StepLabel& label = step.manifest().label;
  add("step", {.integers = {step.number()}});
  if (label.cycle) add("cycle", {.integers = {*label.cycle}});
  if (label.time) add("time", {.reals = {*label.time}});
  for (const VtkArray& array : fields) {
    add_those_of(array.result());
    const FieldSpec& field = array.field();
    if (field.fill_value && !array.is_masked())
      add(field.name + ".declared_fill_value", {.integers = {static_cast<int64_t>(*field.fill_value)}});
  }
  const FieldSpec& grid = fields[0].field();
  for (size_t place = 0; place < 3; ++place) {
    const size_t axis = vtk_order(grid)[place];
    if (!grid.axis_names[axis].empty())
      add(fmt::format("AxisTitleFor{}", "ZYX"[place]), {grid.axis_names[axis]});
    if (!grid.stretched[axis]) continue;
    add_those_of(*step.field(axis_name(grid, axis)).value());
  }
  for (const auto& [name, attribute] : step.declaration().attributes) add(name, attribute);
  for (auto& [name, note] : displaced) {
    while (!notes.emplace(name, note).second) name += '_';
  }
  return notes;
}

void add_point_data(pugi::xml_node piece, const Fields& fields, uint64_t offset) {
  pugi::xml_node points = add_element(piece, "PointData");
  for (const VtkArray& array : fields) {
    const FieldSpec& spec = array.field();
    const size_t components = components_of(array.dtype());
    const char* role = components == 1 ? "Scalars" : "Vectors";
    if (components <= 3 && points.attribute(role).empty())
      points.append_attribute(role) = xml_name(spec.name).c_str();
    add_element(points, "DataArray",
                {{"type", vtk_type(array.dtype())},
                 {"Name", xml_name(spec.name)},
                 {"NumberOfComponents", std::to_string(components)},
                 {"format", "appended"},
                 {"offset", std::to_string(offset)}});
    offset += sizeof(uint64_t) + array.size_bytes();
  }
}

void add_coordinates(pugi::xml_node piece, const FieldSpec& field, const VtkGrid& grid, SmallArrays& arrays) {
  const pugi::xml_node list = add_element(piece, "Coordinates");
  for (const size_t place : {2, 1, 0}) {
    const VtkAxis& axis = grid[place];
    arrays.add(list, xml_name(axis_name(field, axis.stored)), "Float64", axis.size, axis.coordinates);
  }
}

// All that comes before the fields' values. Those are raw bytes, so the outer elements cannot come from an
// XML library.
std::string head_of(const Step& step, const VtkGrid& grid, const Fields& fields) {
  const FieldSpec& field = fields[0].field();
  const std::string extent =
      xyz(grid, [](const VtkAxis& axis) { return fmt::format("0 {}", axis.size - 1); });
  const char* kind = is_stretched(field) ? "RectilinearGrid" : "ImageData";
  pugi::xml_document document;
  pugi::xml_node root = add_element(document, kind, {{"WholeExtent", extent}});
  const pugi::xml_node notes = add_element(root, "FieldData");
  SmallArrays arrays;
  for (const auto& [name, note] : notes_on(step, fields)) arrays.add(notes, name, note);
  const pugi::xml_node piece = add_element(root, "Piece", {{"Extent", extent}});
  if (is_stretched(field)) {
    add_coordinates(piece, field, grid, arrays);
  } else {
    root.append_attribute("Origin") = xyz(grid, [](const VtkAxis& axis) { return axis.origin; }).c_str();
    root.append_attribute("Spacing") = xyz(grid, [](const VtkAxis& axis) { return axis.spacing; }).c_str();
  }
  add_point_data(piece, fields, arrays.bytes().size());
  return fmt::format(
      "<VTKFile type=\"{}\" version=\"1.0\" byte_order=\"LittleEndian\" header_type=\"UInt64\">\n"
      "{}<AppendedData encoding=\"raw\">\n_{}",
      kind, xml_text(root), arrays.bytes());
}

}  // namespace

const char* vtk_suffix(const FieldSpec& field) { return is_stretched(field) ? "vtr" : "vti"; }

Result<> write_vtk_file(const std::filesystem::path& path, const DatasetStep& entry,
                        std::span<const Variable* const> variables) {
  const Result<Step> step = entry.run.step(entry.number);
  if (!step) return fail(step.error());
  Fields fields;
  for (const Variable* variable : variables) {
    const Result<const FieldResult*> field = step->field(variable->field.name);
    if (!field) return fail(field.error());
    fields.emplace_back(*step, **field, variable->masked);
  }
  const Result<VtkGrid> grid = vtk_grid(*step, fields[0].field());
  if (!grid) return fail(grid.error());
  const std::string head = head_of(*step, *grid, fields);
  Result<OutputFile> file = OutputFile::create(path);
  if (!file) return fail(file.error());
  Result<> done = file->append(bytes_of(head));
  uint64_t offset = head.size();
  for (const VtkArray& array : fields) {
    const uint64_t size = array.size_bytes();
    done = done.and_then([&] { return file->write_at(offset, std::as_bytes(std::span(&size, 1))); })
               .and_then([&] { return array.write(*grid, *file, offset + sizeof size); });
    offset += sizeof size + size;
  }
  return done.and_then([&] { return file->write_at(offset, bytes_of("\n</AppendedData>\n</VTKFile>\n")); })
      .and_then([&] { return file->close(); });
}

pugi::xml_node add_element(pugi::xml_node parent, const char* name,
                           std::initializer_list<std::pair<const char*, std::string>> attributes) {
  pugi::xml_node node = parent.append_child(name);
  for (const auto& [key, value] : attributes) node.append_attribute(key) = value.c_str();
  return node;
}

std::string xml_text(const pugi::xml_node& node) {
  std::ostringstream text;
  node.print(text, "  ");
  return std::move(text).str();
}

}  // namespace tp
