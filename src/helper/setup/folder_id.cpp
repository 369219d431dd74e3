#include "helper/setup/folder_id.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <random>

#include "common/pool/private_file.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDigits = 16;

Result<> write_number(const fs::path& folder, uint64_t number) {
  const fs::path file = folder / kFolderIdFile;
  const std::string text = fmt::format("{:016x}\n", number);
  const int descriptor = ::open(file.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return write_private_file(file, text);
  const bool is_written = descriptor >= 0 &&
                          ::write(descriptor, text.data(), text.size()) == std::ssize(text) &&
                          ::fsync(descriptor) == 0;
  const std::error_code error(errno, std::generic_category());
  if (descriptor >= 0) ::close(descriptor);
  if (is_written) return {};
  return fail(Code::kUnavailable, "cannot write {}: {}", file.string(), error.message());
}

uint64_t draw_number() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(1)(source);
}

}  // namespace

// A damaged number costs little: a helper answers for any ledger of which it has a copy.
Result<uint64_t> settle_folder_id(const fs::path& folder, bool has_had_a_helper) {
  const Result<std::string> text = read_small_file(folder / kFolderIdFile);
  if (!text && text.error().code != Code::kNotFound) return fail(text.error());
  const std::string digits = text.value_or("").substr(0, kDigits);
  uint64_t number = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), number, 16).ptr ==
      digits.data() + kDigits)
    return number;
  if (digits.empty() && has_had_a_helper) {
    std::ignore = write_number(folder, 0);  // Only its link elsewhere needs that, and the disk may be full.
    return 0;
  }
  number = draw_number();
  return write_number(folder, number).map([&] { return number; });
}

Result<> renew_folder_id(const fs::path& folder) { return write_number(folder, draw_number()); }

void link_folder_id(const fs::path& folder, const fs::path& spare) {
  const fs::path own = folder / kFolderIdFile;
  std::error_code ignored;
  if (fs::equivalent(own, spare, ignored)) return;
  if (fs::exists(own, ignored) || fs::exists(folder / "id", ignored) || !fs::exists(spare, ignored)) {
    std::ofstream(own, std::ios::app).close();
    fs::permissions(own, fs::perms::owner_read | fs::perms::owner_write, ignored);
    fs::create_directory(spare.parent_path(), ignored);
    fs::remove(spare, ignored);
    return fs::create_hard_link(own, spare, ignored);
  }
  fs::create_hard_link(spare, own, ignored);
}

}  // namespace tp
