// What the operator has set for a user. Each setting is a file of its own, .users/USER/SETTING, so that
// setting one never undoes another. The calls that take a store block.
#pragma once

#include "common/format/envelope.hpp"
#include "common/store/store.hpp"

namespace tp {

Result<> check_user_name(const std::string& user);

std::string user_setting_key(const std::string& user, std::string_view setting);
Result<std::vector<std::string>> users_with_settings(Store& store);
Result<> remove_user_setting(Store& store, const std::string& user, std::string_view setting);

// Nothing if it is not set.
template <class Setting>
Result<std::optional<Setting>> read_user_setting(Store& store, const std::string& user) {
  const std::string key = user_setting_key(user, Setting::kName);
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  const Result<Setting> setting = unwrap<Setting>(Setting::kKind, bytes->span());
  if (!setting) return fail(Code::kCorrupt, "{}: {}. Set it again", key, setting.error().message);
  return *setting;
}

template <class Setting>
Result<> write_user_setting(Store& store, const std::string& user, const Setting& setting) {
  return store.put(user_setting_key(user, Setting::kName), {wrap(Setting::kKind, setting)});
}

struct Quota {
  static constexpr std::string_view kName = "quota";
  static constexpr FileKind kKind = FileKind::kQuota;
  uint64_t store_bytes = 0;
  MSGPACK_DEFINE(store_bytes)
};

}  // namespace tp
