// The JSON of etcd's v3 gateway. Bytes are base64, 64-bit numbers are strings, and zeros are left out.
#pragma once

#include "common/env/kv.hpp"

namespace tp::etcd {

using LeaseId = int64_t;

struct Request {
  std::string path;
  std::string body;
  bool at_most_once = false;
};

struct StoredKey : KvChange {
  LeaseId lease = 0;
};

struct ClusterMember {
  std::vector<std::string> urls;  // For clients. None until it has first started.
};

// The fields that Tidepool reads, from any kind of reply.
struct Reply {
  Revision revision = 0;        // The answering member's.
  std::vector<StoredKey> keys;  // Of a range, or the events of a watch.
  int64_t count = 0;            // Keys in the range, whatever the filter.
  bool succeeded = false;
  LeaseId lease = 0;
  int64_t ttl_s = 0;
  bool canceled = false;
  Revision compacted = 0;
  std::string token;
  std::vector<ClusterMember> members;  // That vote.
};

// Writes and reads keys relative to one prefix.
class Messages {
 public:
  explicit Messages(std::string prefix) : prefix_(std::move(prefix)) {}

  [[nodiscard]] Request get(const std::string& key) const;
  // The first `limit` keys under `prefix` from the key `from` on, as they were at revision `at`, or are now
  // if 0.
  [[nodiscard]] Request list(const std::string& prefix, const std::string& from, size_t limit,
                             Revision at) const;
  // One of the keys modified after `revision`, if there is any.
  [[nodiscard]] Request any_newer(const std::string& prefix, Revision revision) const;
  [[nodiscard]] Request watch(const std::string& prefix, Revision from) const;
  [[nodiscard]] Request transact(const KvTransaction& transaction, LeaseId lease = 0) const;
  static Request list_members() { return {"/v3/cluster/member/list", "{}"}; }
  static Request grant(int64_t ttl_s);
  static Request keep_alive(LeaseId lease);
  static Request revoke(LeaseId lease);
  static Request authenticate(const std::string& user, const std::string& password);

  // An error if the text reports one, or is not a reply of etcd. kDenied if every member would refuse until
  // etcd's operator acts: it has no space, or does not accept the user.
  [[nodiscard]] Result<Reply> parse(std::string_view text) const;

 private:
  std::string prefix_;
};

// The request was refused, unapplied, because its token is absent or has expired.
bool needs_new_token(const Error& error);
// A login was refused because authentication is off.
bool needs_no_token(const Error& error);

}  // namespace tp::etcd
