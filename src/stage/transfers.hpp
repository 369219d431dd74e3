// A block's way from its grant to STAGED. Nothing here can save a block.
#pragma once

#include "stage/copier.hpp"
#include "stage/prepare_rounds.hpp"
#include "stage/record_builder.hpp"
#include "stage/sync_backlog.hpp"

namespace tp {

class Transfers {
 public:
  // It gives permits back to `gate`. `on_busy` hears why a block that was granted could not be staged for
  // now.
  Transfers(Node& node, Copier& copier, PrepareRounds& rounds, Gate& gate, JamWatch& jam,
            std::function<void(std::string_view)> on_busy);

  // What the offer needs a permit for, if it resumes a transfer: 0 if that has a permit, or all of its
  // chunks.
  [[nodiscard]] std::optional<uint64_t> bytes_to_resume(const Offer& offer) const;
  // Begins or resumes the block's transfer, and answers the offer, which has been `held` in the queue. If the
  // `values` came with the offer, the answer waits a while for STAGED.
  void grant(const RunRef& run, const Offer& offer, const Buffer& values, const Caller& caller,
             std::optional<Gate::Permit> permit, Duration held);
  void forget(const BlockName& block, const Digest& digest);
  // Its transfers lose their permits, and may be resumed over another link.
  void forget_link(LinkId link);
  void end_all();

  [[nodiscard]] size_t blocks_in_hand() const;
  // True if a block was staged so lately that its rank is likely to commit.
  [[nodiscard]] bool expect_commit() const;
  [[nodiscard]] bool disks_are_behind() const { return syncing_.is_behind(node_.loop.now()); }
  // True if no copy has been made for longer than a rank with that patience should wait.
  [[nodiscard]] bool is_stuck(Duration patience) const;

 private:
  // Outlives its grant and its link, so that a retry resumes it.
  struct Transfer {
    Transfer(Loop& loop, uint64_t id, RunRef run, const Offer& offer)
        : id(id), run(std::move(run)), offer(offer), builder(this->run->declaration, offer), changed(loop) {}
    uint64_t id;
    RunRef run;
    Offer offer;
    RecordBuilder builder;
    LinkId link = 0;
    std::optional<Gate::Permit> permit;
    Duration longest_gap{0};  // Between chunks, before it loses the permit.
    bool sounding = false;    // Since its latest grant.
    Instant granted;
    Instant heard;
    Instant first_tried;  // By its rank, here or elsewhere.
    Duration waited{0};   // From then until the latest grant.
    std::optional<Result<Holders>> outcome;
    Signal changed;
  };
  using TransferRef = std::shared_ptr<Transfer>;

  void on_sound(const Sound& request, const Caller& caller, const Buffer& lead);
  Task<> answer_sound(TransferRef transfer, Sound request, Caller caller, bool has_bytes);
  void on_await(const AwaitStaged& request, const Caller& caller);
  void on_chunk(const ChunkData& message, const Caller& caller, const Buffer& payload);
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
  Task<> answer_await(TransferRef transfer, Caller caller, Duration heartbeat_period);
  Task<> expire_transfers();

  Node& node_;
  Copier& copier_;
  PrepareRounds& rounds_;
  Gate& gate_;
  JamWatch& jam_;
  std::function<void(std::string_view)> on_busy_;
  uint64_t last_id_ = node_.loop.random() >> 1U;  // A rank may still hold an id from an earlier life.
  std::map<uint64_t, TransferRef> transfers_;
  std::map<std::pair<BlockName, Digest>, TransferRef> by_block_;
  SyncBacklog syncing_;
  Bell first_transfer_;
  Scope scope_;
};

}  // namespace tp
