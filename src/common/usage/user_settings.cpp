#include "common/usage/user_settings.hpp"

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/marks.hpp"
#include "common/usage/measure.hpp"

namespace tp {
namespace {

constexpr const char* kUsersFolder = ".users";

}  // namespace

Result<> check_user_name(const std::string& user) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || std::strchr("-_.@", c) != nullptr;
  };
  if (!user.empty() && user.size() <= 64 && std::ranges::all_of(user, allowed)) return {};
  return fail(Code::kInvalid, "a user's name is 1 to 64 letters, digits, '-', '_', '.' or '@'");
}

std::string user_setting_key(const std::string& user, std::string_view setting) {
  return fmt::format("{}/{}/{}", kUsersFolder, layout::escape(user), setting);
}

Result<std::vector<std::string>> users_with_settings(Store& store) { return list_names(store, kUsersFolder); }

Result<> remove_user_setting(Store& store, const std::string& user, std::string_view setting) {
  return remove_mark(store, folder_of(user_setting_key(user, setting)), std::string(setting));
}

}  // namespace tp
