#pragma once

#include "helper/etcd/gateway.hpp"

namespace tp::etcd {

// Keeps keys under one lease, and revokes it when destroyed.
//
// A key's first put takes it over from whatever lease had it, so that lease's end no longer removes it. After
// that the key is put back only if it is absent: a process that wakes from a long pause leaves its
// successor's key alone.
class LeaseHolder {
 public:
  LeaseHolder(Loop& loop, Gateway& gateway);
  LeaseHolder(const LeaseHolder&) = delete;
  LeaseHolder& operator=(const LeaseHolder&) = delete;
  ~LeaseHolder();

  void hold(const std::string& key, const std::string& value);

 private:
  struct Held {
    std::string value;
    bool claimed = false;
    Instant check_at;
  };

  Task<> run();
  Task<bool> renew();
  Task<bool> settle(std::string key, Held& held);

  Loop& loop_;
  Gateway& gateway_;
  std::map<std::string, Held> held_;
  LeaseId lease_ = 0;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp::etcd
