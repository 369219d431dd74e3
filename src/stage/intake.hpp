// A block's way from OFFER to STAGED. Nothing here can save a block.
#pragma once

#include "ledger/proposer.hpp"
#include "stage/balancer.hpp"
#include "stage/block_limit.hpp"
#include "stage/record_builder.hpp"
#include "stage/write_back.hpp"

namespace tp {

class Intake {
 public:
  // `wake_ledger` is called for a run whose ledger is parked.
  Intake(Node& node, Holdings& holdings, Copier& copier, WriteBack& write_back, Proposer& proposer,
         std::function<void(const RunId&)> wake_ledger);

  // Forgets a block that is saved, so that sending it again makes a new record.
  void forget(const BlockName& block, const Digest& digest);
  // Call it once node.draining is set.
  void stop_granting() { gate_.turn_all_away(); }
  // Commits count as work in hand, so that new grants never crowd them out.
  void commit_began() { ++commits_; }
  void commit_ended() {
    --commits_;
    gate_.pump();
  }
  // Call it before leaving. A transfer whose grant has expired could otherwise still be staged.
  void end_transfers();
  // True while a rank is sending, waiting for an answer, or likely to commit.
  [[nodiscard]] bool busy() const;
  [[nodiscard]] size_t block_limit() const { return limit_.blocks(); }
  [[nodiscard]] const Gate& gate() const { return gate_; }

 private:
  // Outlives its grant and its link, so that a retry resumes it.
  struct Transfer {
    Transfer(Loop& loop, uint64_t id, RunRef run, const Offer& offer)
        : id(id), run(std::move(run)), offer(offer), builder(this->run->declaration, offer), ended(loop) {}
    uint64_t id;
    RunRef run;
    Offer offer;
    RecordBuilder builder;
    LinkId link = 0;
    std::optional<Gate::Permit> permit;
    Duration longest_gap{0};  // Between chunks, before it loses the permit.
    Instant heard;
    Instant first_tried;  // By its rank, here or elsewhere.
    Duration waited{0};   // From then until the latest grant.
    std::optional<Result<Holders>> outcome;
    Signal ended;
  };
  using TransferRef = std::shared_ptr<Transfer>;

  void on_offer(const Offer& offer, const Caller& caller, const Buffer& payload);
  void on_await(const AwaitStaged& request, const Caller& caller);
  void on_chunk(const ChunkData& message, const Caller& caller, const Buffer& payload);
  [[nodiscard]] Result<RunRef> screen(const Offer& offer, const Principal& who) const;
  [[nodiscard]] Address other_home(const Offer& offer) const;
  void turn_away(const Caller& caller, OfferReply reply);
  void log_busy(std::string_view reason);
  [[nodiscard]] Queued why_offers_wait() const;
  void report_wait(const Caller& caller, Instant since, Duration pause);
  void on_turned_away(const Caller& caller, Duration wait, const Address& move_to, Duration held,
                      Duration patience);
  void grant(const RunRef& run, const Offer& offer, const Buffer& values, const Caller& caller,
             std::optional<Gate::Permit> permit, Duration held);
  [[nodiscard]] OfferReply granted(const Transfer& transfer, Duration held) const;
  Task<> answer_with_staged(TransferRef transfer, Caller caller, Duration held, Duration limit);
  Task<> deliver_staged(TransferRef transfer, Inbox<Result<Staged>> outcome);
  void add_chunk(const TransferRef& transfer, const ChunkData& message, const Buffer& payload);
  [[nodiscard]] TransferRef find(const BlockName& block, const Digest& digest) const;
  [[nodiscard]] TransferRef find_owned(uint64_t id, const Caller& caller) const;
  void release_grant(Transfer& transfer);
  void end(const TransferRef& transfer, const Error& why);
  Task<> stage(TransferRef transfer);
  Task<Result<Staged>> await_staged(TransferRef transfer);
  void on_link_lost(LinkId link);
  Task<> answer_await(TransferRef transfer, Caller caller, Duration heartbeat_period);
  Task<> expire_transfers();
  [[nodiscard]] bool disks_are_behind() const;
  [[nodiscard]] bool is_stuck(Duration patience) const;
  [[nodiscard]] size_t blocks_in_hand() const;

  Node& node_;
  Holdings& holdings_;
  Copier& copier_;
  WriteBack& write_back_;
  Proposer& proposer_;
  std::function<void(const RunId&)> wake_ledger_;
  BlockLimit limit_;
  Gate gate_;
  Balancer balancer_;
  uint64_t last_id_ = node_.loop.random() >> 1U;  // A rank may still hold an id from an earlier life.
  std::map<uint64_t, TransferRef> transfers_;
  std::map<std::pair<BlockName, Digest>, TransferRef> by_block_;
  std::multiset<Instant> syncing_;  // When each record that is not yet on two disks was finished.
  uint64_t syncing_bytes_ = 0;
  Instant last_synced_;
  std::shared_ptr<void> rounds_ = std::make_shared<bool>();  // Each prepare round in progress holds a copy.
  size_t commits_ = 0;
  Instant logged_;
  Bell first_transfer_;
  Scope scope_;
};

}  // namespace tp
