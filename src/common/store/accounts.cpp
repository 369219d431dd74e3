#include "common/store/accounts.hpp"

#include <grp.h>
#include <pwd.h>

#include "common/format/text.hpp"

namespace tp {
namespace {

template <class Entry, class Id>
Result<> look_up_id(std::string_view kind, const std::string& name,
                    int (*find)(const char*, Entry*, char*, size_t, Entry**), Id Entry::*id,
                    std::set<Id>& ids) {
  constexpr size_t kMostEntryBytes = size_t{64} << 20;
  Entry entry{};
  Entry* found = nullptr;
  int error = ERANGE;
  for (size_t size = 4096; error == ERANGE && size <= kMostEntryBytes; size *= 4) {
    std::vector<char> texts(size);
    error = find(name.c_str(), &entry, texts.data(), size, &found);
  }
  if (found != nullptr) {
    ids.insert(entry.*id);
    return {};
  }
  if (error == 0 || error == ENOENT)
    return fail(Code::kNotFound, "{} is no {} on the helper's machine", quoted_text(name), kind);
  return fail(Code::kUnavailable, "cannot look up the {} {}: {}", kind, quoted_text(name),
              std::generic_category().message(error));
}

}  // namespace

Result<> add_user_account(const std::string& user, Admitted& admitted) {
  return look_up_id("account", user, ::getpwnam_r, &passwd::pw_uid, admitted.users);
}

Result<> add_account(const std::string& reader, Admitted& admitted) {
  constexpr std::string_view kGroup = "group:";
  if (reader.starts_with(kGroup))
    return look_up_id("group", reader.substr(kGroup.size()), ::getgrnam_r, &group::gr_gid, admitted.groups);
  if (reader != "everyone") return add_user_account(reader, admitted);
  admitted.everyone = true;
  return {};
}

}  // namespace tp
