#include "store/keys.hpp"

#include <random>

#include "format/layout.hpp"
#include "format/text.hpp"

namespace tp {

Result<> check_key(std::string_view key) {
  for (size_t start = 0; start <= key.size();) {
    const size_t end = std::min(key.find('/', start), key.size());
    if (!layout::is_file_name(key.substr(start, end - start))) {
      return fail(Code::kInvalid, "{} is not a path inside the store", quoted_text(key));
    }
    start = end + 1;
  }
  return {};
}

Result<> check_folder(std::string_view folder) { return folder.empty() ? Result<>() : check_key(folder); }

std::string folder_of(std::string_view key) {
  const size_t slash = key.rfind('/');
  return std::string(key.substr(0, slash == std::string_view::npos ? 0 : slash));
}

std::string file_of(std::string_view key) { return std::string(key.substr(key.rfind('/') + 1)); }

std::string random_name() {
  thread_local std::random_device source;
  return fmt::format("{:08x}{:08x}", source(), source());
}

}  // namespace tp
