// How ADIOS2's names, types and attributes are kept in a run. docs/adios2.md describes the format.
#pragma once

#include <adios2/cxx/IO.h>

#include "common/format/attributes.hpp"
#include "types.hpp"

namespace tp::adios {

// A scalar with the version of this format. Its attributes are the notes.
constexpr const char* kNotesField = "adios2";
constexpr uint8_t kFormatVersion = 1;
// The note that has the path of the step's file, as it was given. The pool knows it too: see
// common/store/run_notes.hpp.
constexpr const char* kFileNote = "file";
// In the declaration of a run that writes its file anew.
constexpr const char* kModeAttribute = "adios2_mode";

// The cells of a local or a joined array are the rows "NAME/local" or "NAME/joined". The table "NAME.blocks"
// has a row for each block, with the columns "writer", "count0", "count1" and so on.
constexpr const char* kLocalColumn = "local";
constexpr const char* kJoinedColumn = "joined";
constexpr const char* kWriterColumn = "writer";
inline std::string blocks_table(const std::string& name) { return name + ".blocks"; }
inline std::string count_column(size_t axis) { return fmt::format("count{}", axis); }

// What a variable or an attribute was in ADIOS2. A note holds until the next.
struct Note {
  std::string name;
  std::string type;
  bool is_array = false;  // Only for an attribute.

  bool operator==(const Note&) const = default;
  [[nodiscard]] Attribute stored() const { return {.texts = {name, type, is_array ? "array" : "value"}}; }
};

// `what` is "variable" or "attribute".
std::string note_key(const char* what, const std::string& stored_name);
// The note on `plain.name`, or else `plain`.
Note noted(const Attributes& notes, const char* what, Note plain);

std::string stored_variable_name(const std::string& name, bool has_blocks_table);

struct StoredAttributes {
  Attributes of_run;
  Attributes notes;
};

StoredAttributes stored_attributes(adios2::IO io);

// The reverse, for one of them.
void define_attribute(adios2::IO io, const std::string& stored_name, const Attribute& value,
                      const Attributes& notes);

}  // namespace tp::adios
