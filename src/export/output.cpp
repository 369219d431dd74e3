#include "export/output.hpp"

#include <cerrno>

namespace tp {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> cannot_write(const fs::path& path,
                                   std::error_code error = {errno, std::generic_category()}) {
  return fail(Code::kUnavailable, "cannot write {}: {}", path.string(), error.message());
}

}  // namespace

std::string file_name_for(std::string_view text) {
  std::string name;
  for (const unsigned char c : text) {
    const bool special = c < ' ' || c == '%' || c == '/' || c == '\\' || (c == '.' && name.empty());
    name += special ? fmt::format("%{:02X}", c) : std::string(1, static_cast<char>(c));
  }
  return name;
}

Result<> fill_new_folder(const fs::path& folder, const std::function<Result<>()>& fill) {
  std::error_code error;
  const bool made = fs::create_directories(folder, error);
  if (error) return cannot_write(folder, error);
  if (!fs::is_empty(folder, error)) {
    return fail(Code::kInvalid, "{} already holds files: remove it, or name another folder", folder.string());
  }
  Result<> done = fill();
  if (!done && made) fs::remove_all(folder, error);
  return done;
}

Result<OutputFile> OutputFile::create(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  if (error) return cannot_write(path, error);
  std::FILE* file = std::fopen(path.c_str(), "wbx");
  if (file == nullptr) return cannot_write(path);
  return OutputFile(path, file);
}

Result<> OutputFile::append(ByteSpan bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), bytes.size(), 1, file_.get()) != 1)
    return cannot_write(path_);
  position_ += bytes.size();
  return {};
}

Result<> OutputFile::write_at(uint64_t offset, ByteSpan bytes) {
  if (offset != position_ && fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) != 0)
    return cannot_write(path_);
  position_ = offset;
  return append(bytes);
}

Result<> OutputFile::close() {
  if (std::fclose(file_.release()) != 0) return cannot_write(path_);
  return {};
}

Result<> write_new_file(const fs::path& path, std::initializer_list<ByteSpan> pieces) {
  Result<OutputFile> file = OutputFile::create(path);
  if (!file) return fail(file.error());
  for (const ByteSpan piece : pieces) {
    if (Result<> done = file->append(piece); !done) return done;
  }
  return file->close();
}

}  // namespace tp
