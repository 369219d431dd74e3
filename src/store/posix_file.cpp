#include "store/posix_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

namespace tp {
namespace {

SystemResult<> write_all(const Descriptor& file, std::span<iovec> rest) {
  while (!rest.empty()) {
    const int count = static_cast<int>(std::min<size_t>(rest.size(), IOV_MAX));
    const ssize_t written = TEMP_FAILURE_RETRY(::writev(file.number(), rest.data(), count));
    if (written < 0) return last_error();
    auto done = static_cast<size_t>(written);
    for (; !rest.empty() && done >= rest.front().iov_len; rest = rest.subspan(1))
      done -= rest.front().iov_len;
    if (done > 0)
      rest.front() = {static_cast<char*>(rest.front().iov_base) + done, rest.front().iov_len - done};
  }
  return {};
}

}  // namespace

SystemResult<Descriptor> Descriptor::open(int folder, const std::string& path, int flags) {
  const auto number = TEMP_FAILURE_RETRY(::openat(folder, path.c_str(), flags | O_CLOEXEC, 0666));
  if (number < 0) return last_error();
  return Descriptor(static_cast<int>(number));
}

SystemResult<> write_durably(const Descriptor& file, const Buffers& contents) {
  std::vector<iovec> pieces;
  pieces.reserve(contents.size());
  for (const Buffer& piece : contents) pieces.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
  return write_all(file, pieces).and_then([&] { return outcome_of(::fdatasync(file.number())); });
}

SystemResult<Buffer> read_range(const Descriptor& file, uint64_t offset, uint64_t size) {
  struct stat status {};
  if (::fstat(file.number(), &status) < 0) return last_error();
  if (!S_ISREG(status.st_mode))
    return tl::unexpected(std::make_error_code(std::errc::no_such_file_or_directory));
  const auto file_size = static_cast<uint64_t>(status.st_size);
  const FreshBuffer fresh(std::min(size, file_size - std::min(offset, file_size)));
  size_t done = 0;
  while (done < fresh.bytes.size()) {
    const ssize_t got = TEMP_FAILURE_RETRY(::pread(
        file.number(), &fresh.bytes[done], fresh.bytes.size() - done, static_cast<off_t>(offset + done)));
    if (got < 0) return last_error();
    if (got == 0) break;
    done += static_cast<size_t>(got);
  }
  return fresh.buffer.slice(0, done);
}

}  // namespace tp
