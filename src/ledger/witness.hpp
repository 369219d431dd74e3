// Speaks for the ledgers on this helper's disk. It sees to it that the store names their members, tells an
// etcd that has gone back in time about them, and drops those that the store shows to be superseded.
#pragma once

#include "ledger/old_copies.hpp"
#include "ledger/succession.hpp"

namespace tp {

class Witness {
 public:
  Witness(Node& node, Members& members, OldCopies& old_copies);

  // False while the disk may hold votes that are needed, and that etcd does not know of.
  [[nodiscard]] bool is_free() const;

 private:
  [[nodiscard]] bool has_joined() const;
  [[nodiscard]] bool is_due(const Member& member) const;
  Task<> watch();
  Task<Result<>> testify(std::shared_ptr<Member> member);
  Result<> let_go(Member& member, Whereabouts run);
  Task<> drop_if_duplicate(std::shared_ptr<Member> member, Error conflict);
  Task<Result<>> reinstate(RunId id);

  Node& node_;
  Members& members_;
  OldCopies& old_copies_;
  Scope scope_;
};

}  // namespace tp
