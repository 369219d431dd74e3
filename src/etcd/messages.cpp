#include "etcd/messages.hpp"

#include <sodium.h>

#include <nlohmann/json.hpp>

namespace tp::etcd {
namespace {

using Json = nlohmann::json;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
constexpr int kGrpcInvalidArgument = 3;
constexpr size_t kMaxQuotedBytes = 200;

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
              .compacted = number_at(json, "compact_revision")};
  if (const auto kvs = json.find("kvs"); kvs != json.end()) {
    for (const Json& kv : *kvs) reply.keys.push_back(stored_key(kv, prefix_size));
  }
  if (const auto events = json.find("events"); events != json.end()) {
    for (const Json& event : *events) {
      reply.keys.push_back(stored_key(event.at("kv"), prefix_size));
      if (event.value("type", "PUT") == "DELETE") reply.keys.back().value.reset();
    }
  }
  return reply;
}

// A stream's error is an object; a plain call's is a string, with the same fields beside it.
Error error_from(const Json& json) {
  const Json& error = json.at("error").is_object() ? json.at("error") : json;
  return {error.value("code", 0) == kGrpcInvalidArgument ? Code::kInvalid : Code::kUnavailable,
          error.value("message", "an unnamed error")};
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

Request Messages::list(const std::string& prefix) const {
  return {"/v3/kv/range", range_under(prefix_ + prefix).dump()};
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

Result<Reply> Messages::parse(std::string_view text) const {
  try {
    const Json json = Json::parse(text);
    if (json.contains("error")) return fail(error_from(json));
    return reply_from(json.contains("result") ? json.at("result") : json, prefix_.size());
  } catch (const std::exception&) {
    return fail(Code::kUnavailable, "unexpected reply: {}",
                text.substr(0, std::min(kMaxQuotedBytes, text.find('\n'))));
  }
}

}  // namespace tp::etcd
