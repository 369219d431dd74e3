#include "etcd/etcd_kv.hpp"

#include "etcd/lease_holder.hpp"
#include "etcd/watcher.hpp"

namespace tp {
namespace etcd {
namespace {

constexpr Duration kTransactionLimit = 1900ms;

class EtcdKv final : public Kv {
 public:
  EtcdKv(Loop& loop, const EtcdConfig& config) : loop_(loop), courier_(loop), gateway_(loop, config) {}

  void watch_from(KvPosition from, const std::string& prefix,
                  std::function<void(const KvUpdate&)> on_update) override {
    invariant(!watcher_, "a Kv has one watch");
    // Callbacks run outside this object's tasks, so they may destroy it.
    const auto shared = std::make_shared<std::function<void(const KvUpdate&)>>(std::move(on_update));
    watcher_.emplace(loop_, gateway_, prefix, from, [this, shared](KvUpdate update) {
      courier_.deliver([shared, update = std::move(update)] { (*shared)(update); });
    });
  }

  void end_watch() override { watcher_.reset(); }
  [[nodiscard]] Revision newest_revision() const override { return gateway_.newest_revision(); }

  void transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) override {
    scope_.spawn(apply(gateway_.messages().transact(transaction), std::move(done)));
  }

  void hold(const std::string& key, const std::string& value) override { holder_.hold(key, value); }

 private:
  Task<> apply(Request request, std::function<void(Result<KvOutcome>)> done) {
    Task call = gateway_.call(std::move(request), kTransactionLimit);
    const Result<Reply> reply = co_await call;
    if (reply && watcher_) watcher_->expect(reply->revision);
    Result<KvOutcome> outcome = reply.map([](const Reply& one) {
      return KvOutcome{one.succeeded, one.revision};
    });
    // etcd's operator can mend that, so it is no verdict on the rank or operator whose request this serves.
    if (!outcome && outcome.error().code == Code::kDenied) outcome.error().code = Code::kUnavailable;
    courier_.deliver([done = std::move(done), outcome] { done(outcome); });
  }

  Loop& loop_;
  Courier courier_;
  Gateway gateway_;
  LeaseHolder holder_{loop_, gateway_};
  std::optional<Watcher> watcher_;
  Scope scope_;
};

}  // namespace
}  // namespace etcd

std::unique_ptr<Kv> open_etcd(Loop& loop, EtcdConfig config) {
  return std::make_unique<etcd::EtcdKv>(loop, config);
}

}  // namespace tp
