// What every kind of store needs to know about keys.
#pragma once

#include <string>

#include "base/result.hpp"

namespace tp {

// kInvalid unless every '/'-separated part is a plain file name, so that the key stays inside the store.
Result<> check_key(std::string_view key);
// The same, but "" is the root.
Result<> check_folder(std::string_view folder);

// "a/b" and "c" for "a/b/c"; "" and "c" for "c".
std::string folder_of(std::string_view key);
std::string file_of(std::string_view key);

// 16 random hexadecimal digits.
std::string random_name();

}  // namespace tp
