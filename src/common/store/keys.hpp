// Text that every kind of store handles: keys, listings, lists in locations, and unique names.
#pragma once

#include <string>
#include <vector>

#include "common/store/store.hpp"

namespace tp {

// kInvalid unless every '/'-separated part is a plain file name, so that the key stays inside the store.
Result<> check_key(std::string_view key);
// The same, but "" is the root.
Result<> check_folder(std::string_view folder);

// "a/b" for "a/b/c"; "" for "c".
std::string folder_of(std::string_view key);
// True for the folder itself, and for every key under it.
inline bool is_within(std::string_view folder, std::string_view key) {
  return key.starts_with(folder) && (key.size() == folder.size() || key[folder.size()] == '/');
}

// There is at least one part.
std::vector<std::string_view> split(std::string_view text, char separator);
// For a list in a store's location: also drops the white space around each item.
std::vector<std::string_view> split_list(std::string_view list, char separator);

// Sorts by name, and drops repeats.
void tidy_listing(std::vector<StoreEntry>& entries);

// 16 random hexadecimal digits.
std::string random_name();

}  // namespace tp
