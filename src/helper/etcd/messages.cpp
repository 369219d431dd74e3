#include "helper/etcd/messages.hpp"

#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tp::etcd {
namespace {

using Json = nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
constexpr int kGrpcInvalidArgument = 3;
constexpr size_t kMaxQuotedBytes = 200;

// What only etcd's operator can mend. The codes of these differ between versions, and the words do not.
struct Refusal {
  std::string_view words;
  std::string_view advice;
  bool about_token = false;
};

constexpr std::array<Refusal, 8> kRefusals{{
    {"user name is empty", "authentication is on, so the pool needs a user and a password", true},
    {"invalid auth token", "the login has expired", true},
    {"revision of auth store is old", "users or roles have changed since the login", true},
    {"revision in header is old", "users or roles have changed since the login", true},
    {"authentication failed", "check the pool's user and password"},
    {"permission denied", "the user's role must allow reading and writing under the pool's prefix"},
    {"CommonName of client", "with authentication on, the client certificate must have no common name"},
    {"database space exceeded", "compact and defragment etcd, then disarm its NOSPACE alarm"},
}};

const Refusal* refusal_in(std::string_view message) {
  const auto* found = std::ranges::find_if(
      kRefusals, [&](const Refusal& known) { return message.find(known.words) != std::string_view::npos; });
  return found == kRefusals.end() ? nullptr : found;
}

Error explained(Code code, std::string_view message) {
  const Refusal* refusal = refusal_in(message);
  if (refusal == nullptr) return {code, std::string(message)};
  return {Code::kDenied, fmt::format("{}; {}", message, refusal->advice)};
}

std::string to_base64(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

// These throw on a malformed reply, as the JSON library does.

std::string bytes_at(const Json& object, const char* name) {
  const std::string text = object.value(name, "");
  std::string bytes(text.size(), '\0');
  size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, kBase64) != 0) {
    throw std::invalid_argument("not base64");
  }
  bytes.resize(size);
  return bytes;
}

int64_t number_at(const Json& object, const char* name) { return std::stoll(object.value(name, "0")); }

StoredKey stored_key(const Json& kv, size_t prefix_size) {
  return {{bytes_at(kv, "key").substr(prefix_size), bytes_at(kv, "value"), number_at(kv, "create_revision"),
           number_at(kv, "mod_revision")},
          number_at(kv, "lease")};
}

Reply reply_from(const Json& json, size_t prefix_size) {
  Reply reply{.revision = number_at(json.at("header"), "revision"),
              .count = number_at(json, "count"),
              .succeeded = json.value("succeeded", false),
              .lease = number_at(json, "ID"),
              .ttl_s = number_at(json, "TTL"),
              .canceled = json.value("canceled", false),
              .compacted = number_at(json, "compact_revision"),
              .token = json.value("token", "")};
  if (const auto kvs = json.find("kvs"); kvs != json.end()) {
    for (const Json& kv : *kvs) reply.keys.push_back(stored_key(kv, prefix_size));
  }
  for (const Json& member : json.value("members", Json::array())) {
    if (!member.value("isLearner", false))
      reply.members.push_back({member.value("clientURLs", std::vector<std::string>())});
  }
  if (const auto events = json.find("events"); events != json.end()) {
    for (const Json& event : *events) {
      reply.keys.push_back(stored_key(event.at("kv"), prefix_size));
      if (event.value("type", "PUT") == "DELETE") reply.keys.back().value.reset();
    }
  }
  return reply;
}

// A stream's error is an object under "error". A plain call's is the whole reply, which before etcd 3.6 also
// had its message under "error". A watch that is refused is no error to etcd, but ends with a reason.
std::optional<Error> error_in(const Json& json) {
  if (json.contains("result")) {
    const std::string reason = json.at("result").value("cancel_reason", "");
    return refusal_in(reason) != nullptr ? std::optional(explained(Code::kDenied, reason)) : std::nullopt;
  }
  const Json& error = json.contains("error") && json.at("error").is_object() ? json.at("error") : json;
  if (!json.contains("error") && !json.contains("code")) return std::nullopt;
  return explained(error.value("code", 0) == kGrpcInvalidArgument ? Code::kInvalid : Code::kUnavailable,
                   error.value("message", "an unnamed error"));
}

Json range_under(std::string prefix) {
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  // A single zero byte stands for the first key, and for the end of all keys.
  if (end.empty()) {
    end += '\0';
  } else {
    ++end.back();
  }
  if (prefix.empty()) prefix += '\0';
  return {{"key", to_base64(prefix)}, {"range_end", to_base64(end)}};
}

}  // namespace

Request Messages::get(const std::string& key) const {
  return {"/v3/kv/range", Json{{"key", to_base64(prefix_ + key)}}.dump()};
}

Request Messages::list(const std::string& prefix, const std::string& from, size_t limit, Revision at) const {
  Json range = range_under(prefix_ + prefix);
  if (from > prefix) range["key"] = to_base64(prefix_ + from);
  range.update({{"limit", limit}, {"revision", at}});
  return {"/v3/kv/range", range.dump()};
}

Request Messages::any_newer(const std::string& prefix, Revision revision) const {
  Json range = range_under(prefix_ + prefix);
  range.update({{"min_mod_revision", revision + 1}, {"limit", 1}, {"keys_only", true}});
  return {"/v3/kv/range", range.dump()};
}

Request Messages::watch(const std::string& prefix, Revision from) const {
  Json range = range_under(prefix_ + prefix);
  range["start_revision"] = from;
  return {"/v3/watch", Json{{"create_request", range}}.dump()};
}

Request Messages::transact(const KvTransaction& transaction, LeaseId lease) const {
  Json compare = Json::array();
  Json success = Json::array();
  for (const auto& [key, modified] : transaction.unchanged) {
    compare.push_back({{"key", to_base64(prefix_ + key)},
                       {"target", "MOD"},
                       {"result", "EQUAL"},
                       {"mod_revision", modified}});
  }
  for (const auto& [key, value] : transaction.puts) {
    success.push_back({{"request_put",
                        {{"key", to_base64(prefix_ + key)},
                         {"value", to_base64(value)},
                         {"lease", std::to_string(lease)}}}});
  }
  for (const std::string& key : transaction.deletes) {
    success.push_back({{"request_delete_range", {{"key", to_base64(prefix_ + key)}}}});
  }
  return {"/v3/kv/txn", Json{{"compare", compare}, {"success", success}}.dump(), true};
}

Request Messages::grant(int64_t ttl_s) { return {"/v3/lease/grant", Json{{"TTL", ttl_s}}.dump()}; }

Request Messages::keep_alive(LeaseId lease) {
  return {"/v3/lease/keepalive", Json{{"ID", std::to_string(lease)}}.dump()};
}

Request Messages::revoke(LeaseId lease) {
  return {"/v3/lease/revoke", Json{{"ID", std::to_string(lease)}}.dump()};
}

Request Messages::authenticate(const std::string& user, const std::string& password) {
  const Json login{{"name", user}, {"password", password}};
  return {"/v3/auth/authenticate", login.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

Result<Reply> Messages::parse(std::string_view text) const {
  try {
    const Json json = Json::parse(text);
    if (const std::optional<Error> error = error_in(json)) return fail(*error);
    return reply_from(json.contains("result") ? json.at("result") : json, prefix_.size());
  } catch (const std::exception&) {
    const std::string_view line = text.substr(0, std::min(kMaxQuotedBytes, text.find('\n')));
    if (refusal_in(line) != nullptr) return fail(explained(Code::kDenied, line));
    if (line.starts_with("404 ")) {
      return fail(Code::kUnavailable,
                  "there is no JSON gateway here; it takes a client URL of etcd 3.4 or later, started with "
                  "--enable-grpc-gateway, or with `enable-grpc-gateway: true` in its configuration file");
    }
    return fail(Code::kUnavailable, "unexpected reply: {}", line);
  }
}

bool needs_new_token(const Error& error) {
  const Refusal* refusal = refusal_in(error.message);
  return refusal != nullptr && refusal->about_token;
}

bool needs_no_token(const Error& error) { return error.message.ends_with("authentication is not enabled"); }

}  // namespace tp::etcd
