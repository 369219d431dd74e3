#include "results/export/vtk_file.hpp"

#include <fmt/format.h>

#include <cstring>
#include <sstream>

namespace tp {
namespace {

const char* vtk_type(Dtype dtype) {
  constexpr std::array kNames{"Float32", "Float64", "Int8",   "UInt8", "Int16",
                              "UInt16",  "Int32",   "UInt32", "Int64", "UInt64"};
  return kNames.at(static_cast<size_t>(scalar_of(dtype)));
}

template <class T>
std::string raw_text(const std::vector<T>& values) {
  return std::string(Buffer::borrow(std::as_bytes(std::span(values))).text());
}

// VTK 9.2 gives expat the tag before the arrays in small pieces, and expat 2.6 puts off an unfinished tag
// until it has doubled in length. VTK then misses the tag, and parses the arrays as XML. The doubling comes
// in time if one of VTK's reads ends 15 to 21 bytes into the tag. See journal/bugs/vtk-with-newer-expat.md.
size_t spaces_before_arrays(size_t position) {
  constexpr size_t kVtkReadBytes = 4096;
  constexpr size_t kBytesIntoTag = 18;
  return (kVtkReadBytes - (position + kBytesIntoTag) % kVtkReadBytes) % kVtkReadBytes;
}

}  // namespace

void VtkFile::add_notes(const Attributes& notes) {
  const pugi::xml_node list = add_element(root(), "FieldData");
  for (const auto& [name, note] : notes) add_small(list, name, note);
}

void VtkFile::add_small(pugi::xml_node parent, const std::string& name, const Attribute& values) {
  const auto add_bytes = [&](const char* type, size_t tuples, const std::string& bytes) {
    const auto writer = [bytes](OutputFile& file, uint64_t offset) {
      return file.write_at(offset, bytes_of(bytes));
    };
    add(parent, name, type, bytes.size(), writer).append_attribute("NumberOfTuples") = tuples;
  };
  if (!values.integers.empty()) return add_bytes("Int64", values.integers.size(), raw_text(values.integers));
  if (!values.reals.empty()) return add_bytes("Float64", values.reals.size(), raw_text(values.reals));
  if (values.texts.empty()) return add_bytes("String", 1, values.text + '\0');
  std::string texts;
  for (const std::string& text : values.texts) texts.append(text).push_back('\0');
  add_bytes("String", values.texts.size(), texts);
}

void VtkFile::add_large(pugi::xml_node parent, const std::string& name, Dtype dtype, uint64_t tuples,
                        Writer writer) {
  add(parent, name, vtk_type(dtype), tuples * size_of(dtype), std::move(writer))
      .append_attribute("NumberOfComponents") = components_of(dtype);
}

pugi::xml_node VtkFile::add(pugi::xml_node parent, const std::string& name, const char* type, uint64_t size,
                            Writer writer) {
  arrays_.emplace_back(size, std::move(writer));
  const uint64_t offset = std::exchange(offset_, offset_ + sizeof size + size);
  return add_element(
      parent, "DataArray",
      {{"type", type}, {"Name", xml_name(name)}, {"format", "appended"}, {"offset", std::to_string(offset)}});
}

// The arrays are raw bytes, so the outer elements cannot come from an XML library.
Result<> VtkFile::write(const std::filesystem::path& path) const {
  std::string head = fmt::format(
      "<VTKFile type=\"{}\" version=\"1.0\" byte_order=\"LittleEndian\" header_type=\"UInt64\">\n{}",
      root().name(), xml_text(root()));
  head.append(spaces_before_arrays(head.size()), ' ').append("<AppendedData encoding=\"raw\">\n_");
  Result<OutputFile> file = OutputFile::create(path);
  if (!file) return fail(file.error());
  Result<> done = file->append(bytes_of(head));
  uint64_t offset = head.size();
  for (const auto& array : arrays_) {
    const uint64_t size = array.first;
    done = done.and_then([&] { return file->write_at(offset, std::as_bytes(std::span(&size, 1))); })
               .and_then([&] { return array.second(*file, offset + sizeof size); });
    offset += sizeof size + size;
  }
  return done.and_then([&] { return file->write_at(offset, bytes_of("\n</AppendedData>\n</VTKFile>\n")); })
      .and_then([&] { return file->close(); });
}

std::string xml_name(std::string name) {
  for (const auto& [character, encoded] :
       {std::pair("\uFFFE", "%EF%BF%BE"), std::pair("\uFFFF", "%EF%BF%BF")}) {
    for (size_t at = 0; (at = name.find(character, at)) != std::string::npos;)
      name.replace(at, std::strlen(character), encoded);
  }
  return name;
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
