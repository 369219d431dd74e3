#include "pool/private_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <memory>

namespace tp {
namespace {

constexpr size_t kMaxSmallFileBytes = size_t{1} << 20;

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

std::string last_error() { return std::generic_category().message(errno); }

bool sync_folder(const std::filesystem::path& folder) {
  const Stream stream(std::fopen(folder.c_str(), "re"), std::fclose);
  return stream && fsync(fileno(stream.get())) == 0;
}

}  // namespace

Result<> write_private_file(const std::filesystem::path& file, std::string_view contents) {
  const std::filesystem::path folder = file.has_parent_path() ? file.parent_path() : ".";
  std::string temporary = folder / ("." + file.filename().string() + ".XXXXXX");
  const int descriptor = mkostemp(temporary.data(), O_CLOEXEC);
  if (descriptor < 0) return fail(Code::kUnavailable, "cannot write {}: {}", file.string(), last_error());
  const Stream stream(fdopen(descriptor, "w"), std::fclose);
  if (stream && std::fwrite(contents.data(), 1, contents.size(), stream.get()) == contents.size() &&
      std::fflush(stream.get()) == 0 && fsync(descriptor) == 0 &&
      std::rename(temporary.c_str(), file.c_str()) == 0 && sync_folder(folder)) {
    return {};
  }
  const std::string why = last_error();
  unlink(temporary.c_str());
  return fail(Code::kUnavailable, "cannot write {}: {}", file.string(), why);
}

Result<std::string> read_small_file(const std::filesystem::path& file) {
  const Stream stream(std::fopen(file.c_str(), "re"), std::fclose);
  if (!stream) {
    const Code code = errno == ENOENT ? Code::kNotFound : Code::kInvalid;
    return fail(code, "cannot read {}: {}", file.string(), last_error());
  }
  std::string contents;
  std::array<char, 4096> piece{};
  while (const size_t size = std::fread(piece.data(), 1, piece.size(), stream.get())) {
    contents.append(piece.data(), size);
    if (contents.size() > kMaxSmallFileBytes)
      return fail(Code::kInvalid, "{} is larger than 1 MiB", file.string());
  }
  if (std::ferror(stream.get()) != 0)
    return fail(Code::kInvalid, "cannot read {}: {}", file.string(), last_error());
  return contents;
}

}  // namespace tp
