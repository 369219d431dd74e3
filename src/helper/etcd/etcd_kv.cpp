#include "helper/etcd/etcd_kv.hpp"

#include "common/async/semaphore.hpp"
#include "helper/etcd/lease_holder.hpp"
#include "helper/etcd/member_check.hpp"
#include "helper/etcd/watcher.hpp"

namespace tp {
namespace etcd {
namespace {

constexpr Duration kTransactionLimit = 1900ms;
// Fewer than the connections to a member, so that the watch and the lease's renewals never wait for one.
constexpr size_t kTransactionsAtOnce = 5;

class EtcdKv final : public Kv {
 public:
  EtcdKv(Loop& loop, const EtcdConfig& config)
      : loop_(loop), courier_(loop), gateway_(loop, config), history_(loop, gateway_, config.on_gone_back) {}

  void watch_from(KvPosition from, const std::string& prefix,
                  std::function<void(const KvUpdate&)> on_update) override {
    invariant(!watcher_, "a Kv has one watch");
    // Callbacks run outside this object's tasks, so they may destroy it.
    const auto shared = std::make_shared<std::function<void(const KvUpdate&)>>(std::move(on_update));
    watcher_.emplace(loop_, gateway_, history_, prefix, from, [this, shared](KvUpdate update) {
      courier_.deliver([shared, update = std::move(update)] { (*shared)(update); });
    });
  }

  void end_watch() override { watcher_.reset(); }
  [[nodiscard]] Revision newest_revision() const override { return gateway_.newest_revision(); }

  void transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) override {
    scope_.spawn(apply(gateway_.messages().transact(transaction), std::move(done)));
  }

  void check_members(std::function<void(Result<>)> done) override { scope_.spawn(check(std::move(done))); }

  void hold(const std::string& key, const std::string& value) override { holder_.hold(key, value); }

 private:
  Task<Result<Reply>> call_in_turn(Request request) {
    const Instant deadline = loop_.now() + kTransactionLimit;
    const Semaphore::Permit permit = co_await transactions_.take();
    // One that is sent with little time left would time out, and a sound member be left for it.
    if (loop_.now() > deadline - kTransactionLimit / 4)
      co_return fail(Code::kTimeout, "earlier transactions still wait for etcd");
    co_return co_await gateway_.call(std::move(request), deadline - loop_.now());
  }

  Task<> apply(Request request, std::function<void(Result<KvOutcome>)> done) {
    const Result<Reply> reply = co_await call_in_turn(std::move(request));
    if (reply && watcher_) watcher_->expect(reply->revision);
    Result<KvOutcome> outcome = reply.map([](const Reply& one) {
      return KvOutcome{one.succeeded, one.revision};
    });
    // etcd's operator can mend that, so it is no verdict on the rank or operator whose request this serves.
    if (!outcome && outcome.error().code == Code::kDenied) outcome.error().code = Code::kUnavailable;
    courier_.deliver([done = std::move(done), outcome] { done(outcome); });
  }

  Task<> check(std::function<void(Result<>)> done) {
    const Result<> outcome = co_await etcd::check_members(loop_, gateway_);
    courier_.deliver([done = std::move(done), outcome] { done(outcome); });
  }

  Loop& loop_;
  Courier courier_;
  Gateway gateway_;
  History history_;
  LeaseHolder holder_{loop_, gateway_};
  Semaphore transactions_{loop_, kTransactionsAtOnce};
  std::optional<Watcher> watcher_;
  Scope scope_;
};

}  // namespace
}  // namespace etcd

std::unique_ptr<Kv> open_etcd(Loop& loop, EtcdConfig config) {
  return std::make_unique<etcd::EtcdKv>(loop, config);
}

}  // namespace tp
