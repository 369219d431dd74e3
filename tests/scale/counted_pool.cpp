#include "counted_pool.hpp"

#include "fake/disk.hpp"

namespace tp::testing {
namespace {

constexpr size_t kSeedsInAPoolFile = 32;

class CountedDisks final : public sim::DiskObserver {
 public:
  explicit CountedDisks(Costs& costs) : costs_(costs) {}

  sim::Label on_write(const sim::Site& /*site*/, const Buffer& entry) override {
    costs_.disk_bytes += entry.size();
    return 0;
  }

 private:
  Costs& costs_;
};

// A piece of work takes a few milliseconds, however many calls it makes.
class CountedStore final : public Workers, public Store {
 public:
  CountedStore(sim::Files& files, sim::Process& process, Costs& costs)
      : files_(files), process_(process), costs_(costs) {}

  void run(Lane /*lane*/, std::function<void()> work, std::function<void()> done) override {
    process_.after(1ms, std::move(work));
    process_.after(3ms, std::move(done));
  }

  Result<> put(const std::string& key, const Buffers& contents) override {
    return count("write", key).and_then([&] { return files_.put(key, contents); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return count("write", key).and_then([&] { return files_.create(key, contents); });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return count("read", key).and_then([&] { return files_.read(key, offset, size); });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return count("list", "").and_then([&] { return files_.list(folder); });
  }
  Result<> remove(const std::string& key) override {
    return count("remove", "").and_then([&] { return files_.remove(key); });
  }
  Result<> sync(const std::string& folder) override {
    return count("sync", "").and_then([&] { return files_.sync(folder); });
  }

 private:
  // Files are told apart by their name, unless that has a number in it.
  Result<> count(std::string_view call, std::string_view key) {
    const std::string_view name = key.substr(key.rfind('/') + 1);
    const bool is_numbered = name.find_first_of("0123456789") != std::string_view::npos;
    ++costs_.store_calls[fmt::format("{} {}", call, is_numbered ? "(numbered)" : name)];
    if (files_.down) return fail(Code::kUnavailable, "the store is down");
    return {};
  }

  sim::Files& files_;
  sim::Process& process_;
  Costs& costs_;
};

}  // namespace

Tally Costs::total() const {
  Tally sum;
  for (const auto& [type, tally] : messages) sum = {sum.requests + tally.requests, sum.bytes + tally.bytes};
  return sum;
}

uint64_t Costs::of_store() const {
  uint64_t sum = 0;
  for (const auto& [kind, calls] : store_calls) sum += calls;
  return sum;
}

struct CountedPool::Member {
  Member(CountedPool& pool, HelperConfig config)
      : address(config.address),
        site{config.id},
        process(pool.scheduler, site),
        network(pool.fabric, process),
        kv(pool.etcd, process),
        store(pool.files, process, pool.costs_),
        observer(pool.costs_) {
    pool.fabric.listen(address, network);
    helper.emplace(std::move(config), HelperEnv{process, network, kv, store, store, records, votes});
  }

  void end() {
    network.close_all();
    helper.reset();
    process.kill();
  }

  Address address;
  sim::Site site;
  sim::Process process;
  sim::Endpoint network;
  sim::EtcdClient kv;
  CountedStore store;
  CountedDisks observer;
  sim::Disk records_disk{observer};
  sim::Disk votes_disk{observer};
  sim::FakeJournal records{records_disk, process};
  sim::FakeJournal votes{votes_disk, process};
  std::optional<Helper> helper;
};

CountedPool::CountedPool(size_t helpers) {
  etcd.reset_chance = 0;
  fabric.on_request.emplace_back([this](const sim::Site& from, const sim::Site* to, const Frame& request) {
    Tally& tally = costs_.messages[request.type];
    tally = {tally.requests + 1, tally.bytes + request.head.size()};
    costs_.pairs.emplace(&from, to);
  });
  fabric.on_reply.emplace_back([this](const sim::Site& /*from*/, const Frame& request, const Frame& reply) {
    costs_.messages[request.type].bytes += reply.head.size();
  });
  resize(helpers);
  scheduler.run_for(5s);
  take_costs();
}

CountedPool::~CountedPool() { scheduler.stop(); }

void CountedPool::add() {
  const size_t number = members_.size();
  HelperConfig config{.id = fmt::format("h{}", number),
                      .address = fmt::format("10.1.0.{}:{}", number % kDomains, 7000 + number),
                      .domain = fmt::format("machine{}", number % kDomains),
                      .pool = {"counted"}};
  config.feed.seeds = seeds();
  running_.push_back(members_.emplace_back(std::make_unique<Member>(*this, std::move(config))).get());
}

void CountedPool::drain(Member& member) {
  std::erase(running_, &member);
  ++draining_;
  member.helper->drain([this, &member] {
    member.end();
    member.kv.end_lease();
    --draining_;
  });
}

void CountedPool::resize(size_t helpers, Duration spread) {
  const int64_t changes = std::abs(static_cast<int64_t>(helpers) - std::ssize(running_));
  while (running_.size() != helpers) {
    running_.size() < helpers ? add() : drain(*running_.back());
    scheduler.run_for(spread / changes);
  }
  const auto serves = [](const Member* member) { return member->helper->serving(); };
  invariant(run_until([&] { return draining_ == 0 && std::ranges::all_of(running_, serves); }),
            "a resize ends");
}

void CountedPool::drain_oldest(size_t helpers) {
  for (; helpers > 0; --helpers) drain(*running_.front());
  resize(running_.size());
}

void CountedPool::kill_oldest(size_t helpers) {
  for (Member* member : std::span(running_).first(helpers)) member->end();
  std::erase_if(running_, [](const Member* member) { return !member->helper; });
}

uint64_t CountedPool::count_of(const std::string& event) const {
  uint64_t sum = 0;
  for (Member* member : running_) sum += member->helper->report().counters[event];
  return sum;
}

std::vector<Address> CountedPool::addresses() const {
  std::vector<Address> found;
  found.reserve(running_.size());
  for (const Member* member : running_) found.push_back(member->address);
  return found;
}

std::vector<Address> CountedPool::seeds() const {
  std::vector<Address> oldest = addresses();
  oldest.resize(std::min(oldest.size(), kSeedsInAPoolFile));
  return oldest;
}

sim::Process& CountedPool::process_of(const Address& helper) {
  return (*std::ranges::find(running_, helper, &Member::address))->process;
}

bool CountedPool::run_until(const std::function<bool()>& is_done) {
  const Duration deadline = scheduler.now() + 1min;
  while (!is_done() && !scheduler.stopped() && scheduler.now() < deadline) scheduler.run_for(10ms);
  return is_done();
}

}  // namespace tp::testing
