#include "export/vtk.hpp"

#include <cmath>
#include <pugixml.hpp>
#include <sstream>

#include "export/arrays.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSlabBytes = uint64_t{64} << 20;

// The fields that lie on one grid.
struct Series {
  std::vector<const Variable*> variables;
  std::string stem;
  std::vector<std::pair<double, std::string>> images;  // Time and file.
};

std::vector<Series> series_of(const Dataset& dataset) {
  std::vector<Series> all;
  for (const Variable& variable : dataset.variables) {
    const auto same =
        std::ranges::find(all, variable.axes, [](const Series& s) { return s.variables[0]->axes; });
    if (same == all.end()) {
      all.push_back({{&variable}, file_name_for(dataset.name + "-" + variable.field.name)});
    } else {
      same->variables.push_back(&variable);
    }
  }
  // Among equals, prefer more dimensions, and then the grid that is not staggered.
  const auto rank = [](const Series& series) {
    const Variable& first = *series.variables[0];
    const auto plain = std::ranges::count(first.axes, 1U, &std::string::size);
    return std::tuple(series.variables.size(), first.axes.size(), plain);
  };
  std::ranges::max_element(all, {}, rank)->stem = file_name_for(dataset.name);
  return all;
}

// The solver's times if they order the steps, since ParaView sorts and merges by time. Or else step numbers.
std::vector<double> times_of(const std::vector<DatasetStep>& steps) {
  std::vector<double> times;
  for (const DatasetStep& step : steps) {
    const std::optional<double>& time = step.label.time;
    if (time && std::isfinite(*time) && (times.empty() || *time > times.back())) times.push_back(*time);
  }
  if (times.size() == steps.size()) return times;
  times.clear();
  for (const DatasetStep& step : steps) times.push_back(static_cast<double>(step.number));
  return times;
}

pugi::xml_node add(pugi::xml_node parent, const char* name,
                   std::initializer_list<std::pair<const char*, std::string>> attributes = {}) {
  pugi::xml_node node = parent.append_child(name);
  for (const auto& [key, value] : attributes) node.append_attribute(key) = value.c_str();
  return node;
}

std::string xml_text(const pugi::xml_node& node) {
  std::ostringstream text;
  node.print(text, "  ");
  return std::move(text).str();
}

std::string xyz(const std::array<double, 3>& values) {
  return fmt::format("{} {} {}", values[2], values[1], values[0]);
}

uint64_t bytes_in(const FieldSpec& field) { return cells_in(field.shape) * size_of(field.dtype); }

std::string image_element(const DatasetStep& step, std::span<const FieldSpec* const> fields) {
  const FieldSpec& grid = *fields[0];
  const std::string extent =
      fmt::format("0 {} 0 {} 0 {}", grid.shape[2] - 1, grid.shape[1] - 1, grid.shape[0] - 1);
  pugi::xml_document document;
  const pugi::xml_node image =
      add(document, "ImageData",
          {{"WholeExtent", extent}, {"Origin", xyz(grid.origin)}, {"Spacing", xyz(grid.spacing)}});

  const pugi::xml_node labels = add(image, "FieldData");
  const auto add_label = [&](const char* name, const char* type, auto value) {
    add(labels, "DataArray", {{"type", type}, {"Name", name}, {"NumberOfTuples", "1"}, {"format", "ascii"}})
        .text() = fmt::format("{}", value).c_str();
  };
  add_label("step", "Int64", step.number);
  if (step.label.cycle) add_label("cycle", "Int64", *step.label.cycle);
  if (step.label.time) add_label("time", "Float64", *step.label.time);

  const pugi::xml_node points =
      add(add(image, "Piece", {{"Extent", extent}}), "PointData", {{"Scalars", grid.name}});
  uint64_t offset = 0;
  for (const FieldSpec* field : fields) {
    add(points, "DataArray",
        {{"type", field->dtype == Dtype::kFloat32 ? "Float32" : "Float64"},
         {"Name", field->name},
         {"format", "appended"},
         {"offset", std::to_string(offset)}});
    offset += sizeof(uint64_t) + bytes_in(*field);
  }
  return xml_text(image);
}

// The byte count, then the values: in runs of planes, or of rows or cells if those are too large.
Result<> append_values(OutputFile& file, const Step& step, const FieldSpec& spec) {
  const Result<const FieldResult*> field = step.field(spec.name);
  if (!field) return fail(field.error());
  Extent slab{};
  uint64_t room = kSlabBytes / size_of(spec.dtype);
  for (const size_t axis : {2, 1, 0}) {
    slab[axis] = std::min(spec.shape[axis], room);
    room /= slab[axis];
  }
  const Tiles slabs(spec.shape, slab);
  const FreshBuffer scratch(cells_in(slab) * size_of(spec.dtype));
  const uint64_t size = bytes_in(spec);
  Result<> done = file.append(std::as_bytes(std::span(&size, 1)));
  for (uint64_t number = 0; done && number < slabs.size(); ++number) {
    const Box box = slabs.box(number);
    const std::span<std::byte> values = scratch.bytes.first(box.cells() * size_of(spec.dtype));
    done = step.read(**field, box, values).and_then([&] { return file.append(values); });
  }
  return done;
}

Result<> write_image(const fs::path& path, const DatasetStep& entry,
                     std::span<const FieldSpec* const> fields) {
  const Result<Step> step = entry.run.step(entry.number);
  if (!step) return fail(step.error());
  Result<OutputFile> file = OutputFile::create(path);
  if (!file) return fail(file.error());
  // Raw bytes follow the underscore, so the outer elements cannot come from an XML library.
  Result<> done = file->append(bytes_of(
      "<VTKFile type=\"ImageData\" version=\"1.0\" byte_order=\"LittleEndian\" header_type=\"UInt64\">\n" +
      image_element(entry, fields) + "<AppendedData encoding=\"raw\">\n_"));
  for (const FieldSpec* field : fields)
    done = done.and_then([&] { return append_values(*file, *step, *field); });
  return done.and_then([&] { return file->append(bytes_of("\n</AppendedData>\n</VTKFile>\n")); })
      .and_then([&] { return file->close(); });
}

Result<> write_collection(const fs::path& folder, const Series& series) {
  pugi::xml_document document;
  const pugi::xml_node list =
      add(add(document, "VTKFile", {{"type", "Collection"}, {"version", "1.0"}}), "Collection");
  for (const auto& [time, file] : series.images) {
    add(list, "DataSet", {{"timestep", fmt::format("{}", time)}, {"part", "0"}, {"file", file}});
  }
  return write_new_file(folder / (series.stem + ".pvd"), {bytes_of(xml_text(document))});
}

Result<> write_all(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  std::vector<Series> all = series_of(dataset);
  const std::vector<double> times = times_of(dataset.steps);
  for (size_t position = 0; position < dataset.steps.size(); ++position) {
    const DatasetStep& step = dataset.steps[position];
    for (size_t grid = 0; grid < all.size(); ++grid) {
      std::vector<const FieldSpec*> due;
      for (const Variable* variable : all[grid].variables) {
        if (step.has(variable->field)) due.push_back(&variable->field);
      }
      if (due.empty()) continue;
      const std::string file = fmt::format("grid-{}/step_{:06}.vti", grid, step.number);
      if (Result<> done = write_image(folder / file, step, due); !done) return done;
      all[grid].images.emplace_back(times[position], file);
    }
    progress(position + 1, dataset.steps.size());
  }
  for (const Series& series : all) {
    if (series.images.empty()) continue;
    if (Result<> done = write_collection(folder, series); !done) return done;
  }
  return {};
}

}  // namespace

Result<> export_vtk(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  for (const Axis& axis : dataset.axes) {
    if (axis.size > INT32_MAX) {
      return fail(Code::kInvalid, "axis {} has {} cells, which is more than VTK allows", axis.name,
                  axis.size);
    }
  }
  return fill_new_folder(folder, [&] { return write_all(dataset, folder, progress); });
}

}  // namespace tp
