#pragma once

#include <string>

namespace tp {

// Replaces a leading "~" or "~user" as a shell does. Any other path, and an unknown user, stay as they are.
std::string expand_home(const std::string& path);

}  // namespace tp
