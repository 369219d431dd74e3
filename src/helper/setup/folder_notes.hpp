// Small files in a helper's folder. A `Note` names its file in `kFile`. These calls block.
#pragma once

#include "common/base/serial.hpp"
#include "common/pool/private_file.hpp"

namespace tp {

template <class Note>
Result<std::optional<Note>> read_note(const std::filesystem::path& folder) {
  const Result<std::string> text = read_small_file(folder / Note::kFile);
  if (!text && text.error().code == Code::kNotFound) return std::nullopt;
  if (!text) return fail(text.error());
  Result<Note> note = deserialize<Note>(bytes_of(*text));
  if (note) return std::move(*note);
  return fail(Code::kInvalid, "{} is damaged; make sure of the pool file, and then delete it",
              (folder / Note::kFile).string());
}

template <class Note>
Result<> write_note(const std::filesystem::path& folder, const Note& note) {
  const std::string text = serialize(note);
  if (read_small_file(folder / Note::kFile) == text) return {};
  return write_private_file(folder / Note::kFile, text);
}

inline Result<> remove_note(const std::filesystem::path& file) {
  std::error_code error;
  std::filesystem::remove(file, error);
  if (error) return fail(Code::kUnavailable, "cannot remove {}: {}", file.string(), error.message());
  return {};
}

}  // namespace tp
