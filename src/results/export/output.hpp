// Where exports write: a new file, or a folder of them. Nothing that exists is ever replaced.
#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp {

// Told after each step of an export.
using Progress = std::function<void(size_t done, size_t total)>;

// A file name for a user's text: the text itself, but for '%', separators, control characters and a
// leading dot, which are percent-encoded.
std::string file_name_for(std::string_view text);

// Makes `folder`, which must be absent or empty (kInvalid), and calls `fill`. If that fails, a folder that
// was made here is removed again. Of several calls on one folder at once, only one gets it.
Result<> fill_new_folder(const std::filesystem::path& folder, const std::function<Result<>()>& fill);

// Calls `fill` with a path that has no text of the user's, to an empty file beside `file`. That becomes
// `file`, durably, if `fill` succeeds, and is otherwise removed. kInvalid if `file` exists or another call is
// at it.
Result<> fill_new_file(const std::filesystem::path& file,
                       const std::function<Result<>(const std::string& path)>& fill);

// Makes all that the folder holds durable. fill_new_folder() does so at its end. Call it before writing the
// files by which an export opens, so that one which a power loss cuts short does not.
Result<> sync_tree(const std::filesystem::path& folder);

class OutputFile {
 public:
  // Makes the folders above it too. Fails if the file exists.
  static Result<OutputFile> create(const std::filesystem::path& path);

  // Goes on from the end of the last write.
  Result<> append(ByteSpan bytes);
  Result<> write_at(uint64_t offset, ByteSpan bytes);
  // The file is complete only if this succeeds.
  Result<> close();

 private:
  OutputFile(std::filesystem::path path, std::FILE* file)
      : path_(std::move(path)), file_(file, std::fclose) {}

  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  uint64_t position_ = 0;
};

Result<> write_new_file(const std::filesystem::path& path, std::initializer_list<ByteSpan> pieces);

}  // namespace tp
