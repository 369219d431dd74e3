// One version of a block on its way to STAGED. It outlives an attempt, so a retry keeps its place in the
// uplink, its compressed bytes and a STAGED that came late. Nothing here can save a block.
#pragma once

#include "common/protocol/record_builder.hpp"
#include "rank/client/block.hpp"
#include "rank/client/line.hpp"

namespace tp {

class Effort : public std::enable_shared_from_this<Effort> {
 public:
  // The line and the declaration must outlive it. `since` is when the user first sent any version.
  Effort(Loop& loop, Line& line, const Declaration& run, uint64_t ticket, const Digest& digest, Instant since)
      : loop_(loop),
        line_(line),
        run_(run),
        ticket_(ticket),
        digest_(digest),
        since_(since),
        changed_(loop) {}
  Effort(const Effort&) = delete;
  Effort& operator=(const Effort&) = delete;
  ~Effort();

  // One attempt. An error that is not final says why the block waits. The block is read only meanwhile.
  Task<Result<Staged>> stage(const OutgoingBlock& block, bool prefers_raw, Instant deadline);
  // Gives a block whose vote is decided other holders than these. The rank compresses it, so that few bytes
  // must go. Its STAGED is of no further use.
  Task<Result<Staged>> place_again(const OutgoingBlock& block, Holders late, Instant deadline);

  void on_fetch();
  // Nothing waits for it: a fetch gets the record as it is by then.
  void start_shrinking(Workers& workers, bool has_left);
  void note_reason(std::string reason) { reason_ = std::move(reason); }

  [[nodiscard]] bool is_staged() const { return answer_ && *answer_; }
  [[nodiscard]] uint64_t ticket() const { return ticket_; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  [[nodiscard]] Instant since() const { return since_; }

  std::optional<Inbox<Result<Saved>>> commit;  // That its last attempt has left unanswered.
  Instant rested;                              // When its last attempt ended.

 private:
  [[nodiscard]] bool needs_turn(const OutgoingBlock& block);
  void ask_turn();
  Result<> encode_some(const OutgoingBlock& block);
  Task<> shrink(Workers& workers, bool has_left);
  void supply_if_under(uint64_t bytes);
  void submit(const OutgoingBlock& block, bool is_raw);
  [[nodiscard]] Buffers raw_values(const OutgoingBlock& block) const;

  Loop& loop_;
  Line& line_;
  const Declaration& run_;
  uint64_t ticket_;
  Digest digest_;
  Instant since_;
  std::optional<Line::End> turn_asked_;  // Until the block is submitted.
  bool has_turn_ = false;
  std::optional<RecordBuilder> builder_;
  Buffers record_;
  ShrinkPiece shrink_piece_;
  std::optional<ShrunkAhead> shrunk_ahead_;
  bool has_begun_shrinking_ = false;
  uint64_t supplied_bytes_ = 0;  // Of the record that the uplink has.
  std::optional<Line::End> submitted_;
  bool is_raw_ = false;
  bool is_fetched_ = false;  // And the raw values have yet to be sent.
  std::optional<Result<Staged>> answer_;
  Holders replaces_;
  std::string reason_ = "the block is on its way";
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
