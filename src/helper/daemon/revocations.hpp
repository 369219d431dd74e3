// The tokens that a helper refuses. The set only grows, so its copies in the helper's folder, in etcd and in
// the store are merged by taking all that any of them has. One that is lost or old takes nothing back.
#pragma once

#include <filesystem>

#include "common/protocol/access.hpp"
#include "helper/daemon/folder_writes.hpp"
#include "helper/daemon/late_store.hpp"
#include "helper/node/node.hpp"

namespace tp {

class Revocations {
 public:
  // Make it before the loop runs, so that no link is accepted first.
  Revocations(Node& node, Network& network, const LateStore& store, const std::filesystem::path& folder,
              FolderWrites& writes);

 private:
  void learn(const TokenIds& tokens);
  Task<> answer(RevokeTokens request, Caller caller);
  Task<> learn_from_store();
  Task<> keep_in_etcd();
  [[nodiscard]] KvTransaction what_etcd_lacks() const;

  Node& node_;
  Network& network_;
  const LateStore& store_;
  const std::filesystem::path file_;
  FolderWrites& writes_;
  TokenIds known_;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
