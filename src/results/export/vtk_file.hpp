// A VTK XML file whose arrays follow the XML as raw bytes, where no name or text can disturb VTK's parser.
#pragma once

#include <pugixml.hpp>

#include "common/format/declaration.hpp"
#include "results/export/output.hpp"

namespace tp {

class VtkFile {
 public:
  // Writes an array's bytes from this offset on.
  using Writer = std::function<Result<>(OutputFile& file, uint64_t offset)>;

  // `kind` is such as "ImageData".
  explicit VtkFile(const char* kind) { document_.append_child(kind); }

  [[nodiscard]] pugi::xml_node root() const { return document_.first_child(); }

  void add_notes(const Attributes& notes);
  void add_small(pugi::xml_node parent, const std::string& name, const Attribute& values);
  void add_large(pugi::xml_node parent, const std::string& name, Dtype dtype, uint64_t tuples, Writer writer);

  Result<> write(const std::filesystem::path& path) const;

 private:
  pugi::xml_node add(pugi::xml_node parent, const std::string& name, const char* type, uint64_t size,
                     Writer writer);

  pugi::xml_document document_;
  std::vector<std::pair<uint64_t, Writer>> arrays_;  // With their sizes in bytes.
  uint64_t offset_ = 0;
};

// XML has no way to write U+FFFE and U+FFFF, which a name may have.
std::string xml_name(std::string name);

pugi::xml_node add_element(pugi::xml_node parent, const char* name,
                           std::initializer_list<std::pair<const char*, std::string>> attributes = {});
std::string xml_text(const pugi::xml_node& node);

}  // namespace tp
