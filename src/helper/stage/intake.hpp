// A piece's way from its offer to its receipts. Nothing here can save a block.
#pragma once

#include "common/protocol/signer.hpp"
#include "helper/hold/depot.hpp"
#include "helper/node/run_waker.hpp"
#include "helper/node/traffic.hpp"
#include "helper/stage/arrival.hpp"
#include "helper/stage/copier.hpp"
#include "helper/stage/credit.hpp"
#include "helper/stage/next_step_lane.hpp"

namespace tp {

class Intake {
 public:
  Intake(Node& node, Depot& depot, Copier& copier, UserMeter& users, const Signer& signer, RunWaker& runs,
         TrafficLog& traffic);

  // Call it once the node is draining. Only pieces that are being synced go on.
  void close();
  [[nodiscard]] bool has_pieces() const { return !pieces_.empty(); }
  [[nodiscard]] const Credit& credit() const { return credit_; }
  [[nodiscard]] IntakeState state() const;
  // What this helper has of each user.
  [[nodiscard]] UserReportsByName report_on_users() const;

 private:
  struct Incoming {
    Arrival arrival;
    Caller caller;
    std::shared_ptr<const Declaration> run;
    std::optional<Buffer> payload;  // That came with the offer, until it is granted.
    Instant first_tried;
    Instant heard;
    std::string owner;
    Depot::Room room = Depot::Room::kWithinLimit;
    std::optional<Instant> granted;
    std::vector<Result<RecordKey>> blocks;  // Once it is complete.
    bool is_synced = false;
    Placer::Ticket copying;
    std::optional<PieceReceipts> copied;
  };

  [[nodiscard]] Result<std::shared_ptr<const Declaration>> screen(const OfferPiece& offer,
                                                                  const Principal& who);
  // Records, and those on their way.
  [[nodiscard]] std::map<std::string, uint64_t> held_by_user() const;
  [[nodiscard]] Result<Depot::Room> find_room(const OfferPiece& offer, bool repairs, bool is_copy);
  [[nodiscard]] Result<> check_staging(const std::string& user, const RunId& run, uint64_t bytes,
                                       bool repairs, bool is_copy);
  [[nodiscard]] bool has_bytes_of(const StepName& step) const;
  Result<> check_memory(uint64_t bytes);
  void on_offer(const OfferPiece& offer, const Caller& caller, const Buffer& payload);
  void on_part(const PiecePart& part, const Caller& caller, const Buffer& payload);
  void on_cancel(const CancelPiece& request, const Caller& caller);
  void on_placed(const Placed& notice, const Caller& caller);
  void on_granted(uint64_t id);
  void on_refused(uint64_t id, Duration busy_for);
  void log_busy(std::string_view reason);
  void add_bytes(uint64_t id, Incoming& piece, Buffer bytes);
  void hold(uint64_t id, Incoming& piece);
  void hold_stripe(uint64_t id, Incoming& piece);
  [[nodiscard]] Result<> check_receipts(const OfferPiece& offer, const Stripe& stripe) const;
  void on_synced(uint64_t id, const Result<>& synced);
  void answer_if_done(uint64_t id);
  void end(uint64_t id, const Error& why);
  void forget(uint64_t id);
  void end_if(const std::function<bool(const Incoming&)>& is_over, const Error& why);
  [[nodiscard]] std::optional<uint64_t> id_of(uint64_t number, const Caller& caller) const;
  Task<> end_idle_pieces();

  Node& node_;
  Depot& depot_;
  Copier& copier_;
  UserMeter& users_;
  const Signer& signer_;
  RunWaker& runs_;
  TrafficLog& traffic_;
  uint64_t disk_;
  Credit credit_;
  NextStepLane lane_{node_, std::bind_front(&Intake::has_bytes_of, this)};
  uint64_t last_id_ = 0;
  std::map<uint64_t, Incoming> pieces_;
  std::map<std::pair<uint64_t, std::string>, uint64_t> ids_;  // By the sender's number and user.
  uint64_t arriving_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  std::map<std::string, uint64_t> offered_bytes_;  // Of pieces that have yet to arrive, by owner.
  Instant next_log_ = Instant::min();
  Bell first_piece_;
  Scope scope_;
};

}  // namespace tp
