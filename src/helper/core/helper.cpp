#include "helper/core/helper.hpp"

#include <spdlog/spdlog.h>

#include "helper/core/accountant.hpp"
#include "helper/core/block_search.hpp"
#include "helper/core/commit_desk.hpp"
#include "helper/core/front_desk.hpp"
#include "helper/core/health_desk.hpp"
#include "helper/core/membership.hpp"
#include "helper/core/news_desk.hpp"
#include "helper/core/operator_desk.hpp"
#include "helper/core/runs_at_start.hpp"
#include "helper/core/service_check.hpp"
#include "helper/core/user_reports.hpp"
#include "helper/core/writers_desk.hpp"
#include "helper/relay/feed.hpp"
#include "helper/stage/intake.hpp"

namespace tp {

class Helper::Parts {
 public:
  Parts(HelperConfig config, const HelperEnv& env)
      : network_(env.network),
        workers_(env.workers, env.store),
        node_({config.id, Incarnation{env.loop.random()}, config.address, config.domain,
               config.ledger.folder_id},
              env.loop, env.network, env.kv, workers_, workers_.gate(), std::move(config.pool)),
        proof_(node_, workers_, config.store_location),
        members_(node_, env.votes),
        proposer_(node_),
        copier_(node_),
        depot_(node_, env.records, users(), config.staging_bytes, config.cache_bytes,
               {std::bind_front(&Copier::copy_elsewhere, &copier_), [this] { return intake_.state(); }}),
        analyst_(node_, std::move(config.analysis)),
        assembler_(node_, analyst_, config.least_early_flush),
        keeper_(node_, members_,
                {proposer_, assembler_, clocks_, members_.recent_digests(), traffic_, users()},
                config.ledger),
        opener_(node_, members_, keeper_, looks_, users()),
        signer_(config.signing_key),
        intake_(node_, depot_, copier_, users(), signer_, opener_, traffic_),
        commit_desk_(node_, proposer_, signer_, opener_, traffic_, depot_.forwarding_notes()),
        front_desk_(node_, opener_),
        operator_desk_(node_, members_, keeper_, env.store),
        service_check_(node_, env.kv),
        writers_desk_(node_, members_, elders_, looks_, opener_),
        feed_(node_, env.kv, config.feed),
        membership_(node_, env.kv, proof_, config.failures, config.pid, std::move(config.dir),
                    config.staging_bytes, std::bind_front(&Members::takes_no_votes, &members_)) {
    members_.may_be_a_clone = config.ledger.may_be_a_clone;
    membership_.on_copy_astray = config.feed.on_gone_back;
    node_.on_written(std::bind_front(&Feed::note_written, &feed_));
    node_.directory.observe([this] {
      for (const RunId& id : node_.directory.changed_runs())
        workers_.gate().follow(id, node_.directory.run(id));
    });
    user_reports_.start(std::bind_front(&Intake::report_on_users, &intake_));
    node_.directory.observe([this, given = config.failures, known = FailureSetting(),
                             tell = std::move(config.on_failures)]() mutable {
      const FailureSetting now = std::max(given, node_.directory.failures_entry().setting);
      if (known < now) tell(known = now);
    });
    node_.rpc.serve<GetHelperReport>(
        Access::kAnyKey, [this](GetHelperReport /*request*/, const Caller& caller) {
          if (!caller.principal().is_pool())
            return caller.reply(health_desk_.report_on_runs(traffic_, caller.principal()));
          search_.refresh([this, caller] { caller.reply(report()); });
        });
    proof_.observe([this, tell = std::move(config.on_store_proved)]() mutable {
      if (tell && proof_.anchor() != Incarnation{}) std::exchange(tell, nullptr)();
      if (proof_.refusal()) give_up(*proof_.refusal());
    });
  }

  std::function<std::vector<std::string>()> upkeep_waits;
  std::function<HelperSetup()> setup;

  [[nodiscard]] bool serving() const {
    return node_.directory.is_active(node_.self.incarnation) && !node_.draining();
  }

  [[nodiscard]] std::optional<Error> refusal() const { return refusal_; }

  [[nodiscard]] bool is_alone_without_store() const { return serving() && proof_.is_alone_without_store(); }

  void drain(std::function<void()> done) {
    if (node_.draining()) return;
    node_.begin_draining();
    scope_.spawn(run_drain(std::move(done)));
  }

  [[nodiscard]] HelperReport report() const {
    const Instant now = node_.loop.now();
    HelperReport report = health_desk_.report_on_runs(traffic_, {});
    if (depot_.full()) report.staging = depot_.why_no_room();
    report.store = proof_.trouble().empty() ? depot_.why_not_stored() : proof_.trouble();
    report.shards = depot_.shard_log().recent(now);
    if (setup) report.setup = setup();
    if (upkeep_waits) report.upkeep_waits = upkeep_waits();
    for (const Stranger& peer : network_.strangers())
      report.refused.push_back({peer.host, peer.wire_version});
    for (const auto& [event, count] : node_.counters()) report.counters.emplace(event, count);
    const Credit& credit = intake_.credit();
    const Exposed exposure = depot_.exposure();
    report.gauges = {
        {"pieces_waiting", credit.waiting()},
        {"busy_seconds", to_seconds(credit.busy_time())},
        {"staged_bytes", depot_.held_bytes()},
        {"exposed_bytes", exposure.bytes},
        {"exposed_seconds", to_seconds(now - std::min(now, exposure.since))},
        {"records_bear", depot_.bears()},
        {"blocks_missing", search_.missing()},
        {"blocks_sought", search_.sought()},
        {"blocks_unchecked", search_.unchecked()},
        {"cached_bytes", depot_.cached_bytes()},
        {"staging_full", depot_.full()},
        {"store_failing", depot_.store_failing()},
        {"store_full", depot_.store_full()},
        {"ledgers", members_.size()},
        {"watches_etcd", feed_.watches_etcd()},
        {"disk_failing", depot_.disk_failing() || depot_.disk_refuses_writes() || members_.disk_failing()}};
    return report;
  }

  Node& node() { return node_; }
  Members& members() { return members_; }
  Analyst& analyst() { return analyst_; }
  UserMeter& users() { return user_reports_.meter(); }
  Assembler& assembler() { return assembler_; }

 private:
  // One that has joined may have been given blocks and votes.
  void give_up(const Error& why) {
    if (!membership_.may_have_joined()) {
      refusal_ = why;
    } else if (!node_.draining()) {
      spdlog::error("{}. It drains, and then exits", why.message);
      drain([this, why] { refusal_ = why; });
    }
  }

  // What keeps a draining helper from leaving, if anything does.
  [[nodiscard]] const char* drain_obstacle() const {
    if (!members_.recovered()) return "it is reading its disk";
    if (intake_.has_pieces()) return "it is syncing blocks";
    if (const char* obstacle = depot_.drain_obstacle()) return obstacle;
    if (assembler_.is_writing()) return "it is writing a manifest";
    if (membership_.displaced()) return nullptr;
    if (!membership_.in_effect()) return "etcd does not answer";
    if (const char* obstacle = keeper_.drain_obstacle()) return obstacle;
    if (!elders_.is_free()) return "it has news to hand on";
    return nullptr;
  }

  Task<> run_drain(std::function<void()> done) {
    constexpr Duration kCheckPeriod = 20ms;
    constexpr Duration kLogPeriod = 5s;
    membership_.update();
    depot_.drain();
    intake_.close();
    keeper_.drain();
    elders_.drain();
    Instant logged = node_.loop.now();
    while (const char* obstacle = drain_obstacle()) {
      if (node_.loop.now() - logged >= kLogPeriod) {
        spdlog::warn("still draining: {}", obstacle);
        logged = node_.loop.now();
      }
      co_await sleep(node_.loop, kCheckPeriod);
    }
    if (membership_.displaced() && members_.size() > 0) {
      refusal_ = {
          Code::kConflict,
          fmt::format("another helper has the id '{}', so this one cannot hand over its votes. Keep both "
                      "folders, end the other helper, and drain first this folder and then that one",
                      node_.self.id)};
    }
    bool may_hide_records = depot_.has_unread_records();
    if (may_hide_records) may_hide_records = !(co_await runs_at_start_.are_finished());
    if (may_hide_records) {
      refusal_ = {Code::kUnavailable,
                  "some records could not be read at the start, and may be the only copies of saved blocks. "
                  "Keep the folder, and start a helper in it again. It can drain once the runs that are "
                  "open or have unpublished blocks are finished; see 'A lost helper' in "
                  "docs/troubleshooting.md"};
    }
    members_.close();
    if (!refusal_ && !membership_.displaced()) co_await keeper_.note_drained();
    co_await membership_.leave();
    node_.count("drained");
    node_.loop.post(std::move(done));
  }

  const Network& network_;
  HeldWorkers workers_;
  Node node_;
  TrafficLog traffic_;
  StepClocks clocks_;
  UserReports user_reports_{node_};
  StoreProof proof_;
  Members members_;
  Proposer proposer_;
  Copier copier_;
  Depot depot_;
  Analyst analyst_;
  Assembler assembler_;
  Keeper keeper_;
  RunsAtStart runs_at_start_{node_, [this] { return depot_.has_unread_records(); }};
  Elders elders_{node_};
  RunLooks looks_{node_};
  Opener opener_;
  Signer signer_;
  Intake intake_;
  CommitDesk commit_desk_;
  FrontDesk front_desk_;
  OperatorDesk operator_desk_;
  BlockSearch search_{node_, members_, depot_.holdings(), depot_.stripes()};
  ServiceCheck service_check_;
  HealthDesk health_desk_{node_, clocks_};
  Accountant accountant_{node_};
  WritersDesk writers_desk_;
  NewsDesk news_desk_{node_, members_};
  Feed feed_;
  Membership membership_;
  std::optional<Error> refusal_;
  Scope scope_;
};

Helper::Helper(HelperConfig config, const HelperEnv& env)
    : parts_(std::make_unique<Parts>(std::move(config), env)) {}
Helper::~Helper() = default;

bool Helper::serving() const { return parts_->serving(); }
std::optional<Error> Helper::refusal() const { return parts_->refusal(); }
bool Helper::is_alone_without_store() const { return parts_->is_alone_without_store(); }
void Helper::drain(std::function<void()> done) { parts_->drain(std::move(done)); }
void Helper::note_take_over() { parts_->members().recent_digests().note_take_over(); }
HelperReport Helper::report() const { return parts_->report(); }
Node& Helper::node() { return parts_->node(); }
Analyst& Helper::analyst() { return parts_->analyst(); }

UserMeter& Helper::users() { return parts_->users(); }
void Helper::report_upkeep_waits(std::function<std::vector<std::string>()> source) {
  parts_->upkeep_waits = std::move(source);
}
void Helper::report_setup(std::function<HelperSetup()> source) { parts_->setup = std::move(source); }
void Helper::on_upkeep_due(std::function<void(const RunId&)> listener) {
  parts_->assembler().on_upkeep_due = std::move(listener);
}

}  // namespace tp
