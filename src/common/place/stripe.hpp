// Places a few records with a piece of parity for each failure, instead of further copies of each. Each
// record leaves as it joins, to a failure domain of its own. The parities go last, with their receipts, so
// their holders know who has what. What cannot be striped after all is mirrored.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/place/placer.hpp"

namespace tp {

// Parity is as long as the longest record, so only records of like sizes share it.
constexpr bool are_alike(uint64_t size, uint64_t other) { return size <= 2 * other && other <= 2 * size; }

inline bool has_a_receipt(const Result<Receipts>& block) { return block && !block->empty(); }

// The first rows of parity, for pieces that are one record each and have their first copy.
std::vector<Piece> parities_of(std::span<const Piece> records, size_t rows);

// A stripe whose parts are all synced. They are numbered with the records first.
struct PlacedStripe {
  std::vector<Piece> records;
  std::vector<Piece::Held> parities;  // By row.
  std::shared_ptr<StripeHolders> holders;

  [[nodiscard]] StepName step() const { return {records.front().run.id, records.front().step}; }
  [[nodiscard]] size_t parts() const { return records.size() + parities.size(); }
  [[nodiscard]] Piece::Held& part(size_t position);
  // These two say who has the parities.
  void tell_holder(Placer& placer, size_t record) const;
  void tell_holders_of_parities(Placer& placer) const;
};

// Destroying it gives its pieces up. That must precede the Placer.
class Striping {
 public:
  Striping(Loop& loop, Placer& placer);

  // The piece is one record, in one buffer.
  void add(Piece piece, const Inbox<Result<Receipts>>& answer);
  // No record is answered before this.
  void close();

  // These need a first record.
  [[nodiscard]] bool takes(StepIndex step, Slot slot, uint64_t size) const;
  [[nodiscard]] StepIndex step() const { return members_.front().piece.step; }
  // False once it is closed, as wide as the domains allow, or too old for another record to leave.
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] uint64_t longest() const { return longest_; }
  // Of the records that wait for their parity. The Placer counts the others.
  [[nodiscard]] uint64_t kept_bytes() const;

 private:
  struct Member {
    Piece piece;
    Inbox<Result<Receipts>> answer;
  };

  void on_first_copy(Member& member, const Result<Receipts>& receipts);
  Task<> protect();
  [[nodiscard]] std::vector<Piece> synced_pieces() const;
  void answer(const std::vector<PieceReceipts>& rows);
  void mirror(Member& member);

  Loop& loop_;
  Placer& placer_;
  size_t width_;
  std::shared_ptr<StripeHolders> holders_ = std::make_shared<StripeHolders>();
  std::list<Member> members_;
  std::vector<Member*> synced_;
  size_t under_way_ = 0;
  uint64_t longest_ = 0;
  bool is_closed_ = false;
  Bell changed_{loop_};
  std::vector<Placer::Ticket> tickets_;
  Scope scope_;
};

}  // namespace tp
