#include "operator/dashboard/guard.hpp"

#include <algorithm>

#include "common/net/crypto.hpp"
#include "common/pool/private_file.hpp"

namespace tp::dashboard {
namespace {

std::string lower_case(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return lower;
}

std::string host_of(std::string_view address) {
  return lower_case(address.ends_with(']') ? address : address.substr(0, address.rfind(':')));
}

}  // namespace

Result<Key> dashboard_key(const std::filesystem::path& file, const Key& pool_key) {
  const Key fresh = random_key();
  if (file.empty()) return fresh;
  const Result<std::string> text = read_small_file(file);
  if (!text && text.error().code == Code::kNotFound)
    return write_private_file(file, key_to_hex(fresh) + '\n').map([&] { return fresh; });
  if (!text) return fail(text.error());
  const Result<Key> key = key_from_hex(text->substr(0, text->find_last_not_of(" \t\r\n") + 1));
  if (!key) return fail(Code::kInvalid, "{} must hold a key of 64 hexadecimal digits", file.string());
  if (*key == pool_key)
    return fail(Code::kInvalid, "{} holds the pool's key; the dashboard needs one of its own", file.string());
  return key;
}

Guard::Guard(const Key& key, const std::vector<std::string>& hosts) : key_(key) {
  for (const std::string& host : hosts) hosts_.insert(host_of(host));
}

bool Guard::accepts_host(std::string_view header) const { return hosts_.contains(host_of(header)); }

bool Guard::accepts_authorization(std::string_view header) const {
  constexpr std::string_view kScheme = "bearer ";
  if (lower_case(header.substr(0, kScheme.size())) != kScheme) return false;
  const Result<Key> shown = key_from_hex(header.substr(kScheme.size()));
  return shown && net::matches(key_, {reinterpret_cast<const char*>(shown->data()), shown->size()});
}

}  // namespace tp::dashboard
