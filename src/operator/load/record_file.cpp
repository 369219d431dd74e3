#include "operator/load/record_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

namespace tp::load {

Result<std::unique_ptr<RecordFile>> RecordFile::create(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0666);
  if (descriptor < 0) return fail(Code::kInvalid, "cannot write {}: {}", path.string(), std::strerror(errno));
  return std::unique_ptr<RecordFile>(new RecordFile(descriptor));
}

RecordFile::~RecordFile() { ::close(descriptor_); }

// One write(2) under O_APPEND keeps the lines of different writers apart.
Result<> RecordFile::append(std::string_view lines) const {
  const ssize_t written = ::write(descriptor_, lines.data(), lines.size());
  if (written == std::ssize(lines)) return {};
  return fail(Code::kUnavailable, "cannot write the record: {}", std::strerror(written < 0 ? errno : ENOSPC));
}

}  // namespace tp::load
