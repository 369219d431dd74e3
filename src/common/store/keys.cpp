#include "common/store/keys.hpp"

#include <random>

#include "common/format/layout.hpp"
#include "common/format/text.hpp"

namespace tp {

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t start = 0; start <= text.size(); start += parts.back().size() + 1) {
    parts.push_back(text.substr(start, text.find(separator, start) - start));
  }
  return parts;
}

Result<> check_key(std::string_view key) {
  if (std::ranges::all_of(split(key, '/'), layout::is_file_name)) return {};
  return fail(Code::kInvalid, "{} is not a path inside the store", quoted_text(key));
}

Result<> check_folder(std::string_view folder) { return folder.empty() ? Result<>() : check_key(folder); }

std::string folder_of(std::string_view key) {
  const size_t slash = key.rfind('/');
  return std::string(key.substr(0, slash == std::string_view::npos ? 0 : slash));
}

std::vector<std::string_view> split_list(std::string_view list, char separator) {
  constexpr std::string_view kSpace = " \t\r\n";
  std::vector<std::string_view> items = split(list, separator);
  for (std::string_view& item : items) {
    item = item.substr(0, item.find_last_not_of(kSpace) + 1);
    item.remove_prefix(std::min(item.find_first_not_of(kSpace), item.size()));
  }
  return items;
}

void tidy_listing(std::vector<StoreEntry>& entries) {
  const auto identity = [](const StoreEntry& entry) { return std::tie(entry.name, entry.is_folder); };
  std::ranges::sort(entries, {}, identity);
  entries.erase(std::ranges::unique(entries, {}, identity).begin(), entries.end());
}

std::string random_name() {
  thread_local std::random_device source;
  return fmt::format("{:08x}{:08x}", source(), source());
}

}  // namespace tp
