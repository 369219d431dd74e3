// Turns a piece's bytes into checked records as they arrive. One bad block fails alone. No I/O.
#pragma once

#include <deque>

#include "common/format/stripe.hpp"
#include "common/protocol/record_builder.hpp"

namespace tp {

class Arrival {
 public:
  // kInvalid if the offer cannot be a piece of the run. Without a declaration, its records are taken on
  // trust, but for their checksums.
  static Result<Arrival> begin(std::shared_ptr<const Declaration> run, OfferPiece offer);

  // The next bytes, up to size().
  void add(Buffer bytes);

  [[nodiscard]] const OfferPiece& offer() const { return offer_; }
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] uint64_t received() const { return received_; }
  [[nodiscard]] bool is_complete() const { return received_ == size_; }
  // What a step of the run costs the helpers. A run of whole steps is judged by this piece.
  [[nodiscard]] double step_bytes(const Declaration& run) const;
  // For each block, once it is complete. An error that is not permanent means damage on the way.
  std::vector<Result<Record>> take_records() { return std::move(records_); }
  // Instead, if the offer is of a stripe. Its receipts are not checked.
  Result<Stripe> take_stripe();

 private:
  Arrival(std::shared_ptr<const Declaration> run, OfferPiece offer, uint64_t size)
      : run_(std::move(run)), offer_(std::move(offer)), size_(size) {}

  bool finish_raw_block();
  bool finish_record();
  std::optional<Buffer> take(size_t size);
  [[nodiscard]] Result<> check_head(const Result<Record>& record) const;
  [[nodiscard]] Result<Record> check(const Buffer& bytes) const;

  std::shared_ptr<const Declaration> run_;
  OfferPiece offer_;
  uint64_t size_;
  uint64_t received_ = 0;
  uint64_t used_ = 0;
  std::deque<Buffer> unused_;
  std::optional<RecordBuilder> builder_;
  std::vector<Result<Record>> records_;
};

}  // namespace tp
