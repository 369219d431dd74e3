// Real helpers on the simulation's network, with everything that they send and ask of the store counted.
#pragma once

#include "fake/etcd.hpp"
#include "fake/files.hpp"
#include "fake/network.hpp"
#include "helper/core/helper.hpp"

namespace tp::testing {

struct Tally {
  uint64_t requests = 0;
  uint64_t bytes = 0;  // With the replies, and without blocks.
};

struct Costs {
  std::map<uint16_t, Tally> messages;           // By type. Those between a rank and its uplink are left out.
  std::map<std::string, uint64_t> store_calls;  // By kind, such as "read declaration".
  std::set<std::pair<const sim::Site*, const sim::Site*>> pairs;  // Of which the first has called the other.
  uint64_t disk_bytes = 0;

  template <class Message>
  [[nodiscard]] Tally of() const {
    return messages.contains(Message::kType) ? messages.at(Message::kType) : Tally();
  }
  [[nodiscard]] Tally total() const;
  [[nodiscard]] uint64_t of_store() const;
};

class CountedPool {
 public:
  static constexpr size_t kDomains = 32;

  explicit CountedPool(size_t helpers);
  CountedPool(const CountedPool&) = delete;
  CountedPool& operator=(const CountedPool&) = delete;
  ~CountedPool();

  // Returns once the pool has that size. Helpers start or begin to drain over `spread`, the newest first.
  void resize(size_t helpers, Duration spread = 2s);
  void drain_oldest(size_t helpers);
  void kill_oldest(size_t helpers);
  [[nodiscard]] std::vector<Address> seeds() const;
  [[nodiscard]] std::vector<Address> addresses() const;  // Of the helpers that run, oldest first.
  [[nodiscard]] sim::Process& process_of(const Address& helper);
  [[nodiscard]] uint64_t count_of(const std::string& event) const;  // On the helpers that run.

  // False if that takes over a simulated minute.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_done);
  // What has been counted since the last call.
  Costs take_costs() { return std::exchange(costs_, {}); }

  sim::Scheduler scheduler{1, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;

 private:
  struct Member;
  void add();
  void drain(Member& member);

  Costs costs_;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<Member*> running_;
  size_t draining_ = 0;
};

}  // namespace tp::testing
