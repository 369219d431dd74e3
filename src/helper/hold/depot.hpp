// Keeps records from their arrival until they are in the store.
#pragma once

#include "helper/hold/copy_desk.hpp"
#include "helper/hold/parity_watch.hpp"
#include "helper/hold/partner_watch.hpp"
#include "helper/hold/rebuilder.hpp"
#include "helper/hold/reinforcer.hpp"
#include "helper/hold/repair.hpp"
#include "helper/hold/scrubber.hpp"
#include "helper/hold/spares.hpp"
#include "helper/hold/store_seeker.hpp"
#include "helper/hold/surplus.hpp"
#include "helper/hold/unreadable_records.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

class Depot {
 public:
  Depot(Node& node, Journal& journal, UserMeter& users, uint64_t disk_bytes, uint64_t cache_bytes,
        DepotHooks hooks);

  enum class Room : uint8_t {
    kWithinLimit,
    kInLane,  // The caller keeps it within bounds.
  };

  // Records of one step, with one sync for all. `done` runs later, once every one is synced here, or with an
  // error. One that is held already counts once it is synced. A helper that drains, or whose disk is full or
  // fails, takes none.
  void hold(std::vector<Record> records, std::function<void(Result<>)> done, Room room = Room::kWithinLimit,
            bool is_repair = false);
  // The same for a stripe's parity, which `partners` have too.
  void hold(const Stripe& stripe, std::function<void(Result<>)> done, const Holders& partners = {},
            Room room = Room::kWithinLimit, LinkId sender = 0);
  // The sender's word on who has synced these records; the first packs. It may come twice, be wrong or never
  // come, so it decides only who writes them first. The caller checks that the sender may write to the run.
  void placed(const StepName& step, const std::vector<RecordKey>& keys, const Holders& holders,
              size_t parities = 0, LinkId sender = 0);
  // Then senders should get no more room.
  [[nodiscard]] bool full() const { return holdings_.full(holdings_.owed_room()); }
  // Then other helpers get none either, for records that are saved already.
  [[nodiscard]] bool full_for_repairs() const { return holdings_.full_for_repairs() || needs_its_room(0); }

  // A piece has been refused for want of room, so what it holds must not wait.
  void note_refusal();

  // Writes all that it holds, and at once begins to pass it on. Call it once the node is draining.
  void drain();
  // What keeps a draining helper from leaving, or null.
  [[nodiscard]] const char* drain_obstacle() const;
  [[nodiscard]] bool has_unread_records() const { return holdings_.has_unread_records(); }

  [[nodiscard]] const Holdings& holdings() const { return holdings_; }
  [[nodiscard]] const ForwardingNotes& forwarding_notes() const { return forwarding_notes_; }
  [[nodiscard]] const Stripes& stripes() const { return stripes_; }
  [[nodiscard]] uint64_t held_bytes() const { return holdings_.held_bytes() + stripes_.held_bytes(); }
  [[nodiscard]] std::map<RunId, WaitingBytes> to_pack() const { return write_back_.to_pack(); }
  [[nodiscard]] uint64_t cached_bytes() const { return holdings_.cached_bytes(); }
  [[nodiscard]] Exposed exposure() const { return repair_.exposure(); }
  // How many further failures all that it holds would survive, up to the pool's setting.
  [[nodiscard]] uint32_t bears() const { return holdings_.recovered() ? repair_.bears() : 0; }
  [[nodiscard]] bool disk_failing() const { return disk_watch_.fails(); }
  // Its last write failed, and not for want of space. What it holds may be sound.
  [[nodiscard]] bool disk_refuses_writes() const {
    return journal_.writes().has_last_failed && !holdings_.disk_full();
  }
  // True if packs wait behind this step, and there is room for its blocks that others do not get.
  [[nodiscard]] bool takes_late(const StepName& step) const;
  // Empty unless store_failing().
  [[nodiscard]] Trouble why_not_stored() const;
  // For when it is full(), or has no room for one user. It is worded for that user, or else for operators.
  [[nodiscard]] Trouble why_no_room(const std::string& user = {}) const;
  [[nodiscard]] const ShardLog& shard_log() const { return shard_log_; }
  [[nodiscard]] bool store_failing() const { return write_back_.store_failing(); }
  [[nodiscard]] bool store_is_down() const { return write_back_.is_stuck() && !write_back_.store_full(); }
  [[nodiscard]] bool store_full() const { return write_back_.store_full(); }

 private:
  [[nodiscard]] std::optional<Journal::EntryId> any_entry() const;
  // Whether so many more bytes would take the room of what it has to rebuild, which no other helper can.
  [[nodiscard]] bool needs_its_room(uint64_t bytes) const {
    return repair_.bytes_to_take() > 0 && holdings_.disk_room() < repair_.bytes_to_take() + bytes;
  }
  void note_raise();
  // Empty if it has refused. Otherwise what to call once the bytes are synced.
  std::function<void(Result<>)> admit(uint64_t bytes, Room room, std::function<void(Result<>)> done);
  void assign(const StepName& step, std::span<const HeldRef> records, Incarnation packer);
  // False if it has refused the call.
  [[nodiscard]] bool can_answer(const HelperId& to, const Caller& caller) const;
  [[nodiscard]] bool can_vouch(Incarnation to, const Caller& caller) const;
  void on_flush(const Flush& request, const Caller& caller);
  Task<> rebuild_and_flush(Flush request, Caller caller);
  void on_still_holding(const StillHolding& question, const Caller& caller);
  void on_fetch(const FetchRecord& request, const Caller& caller);
  Task<> answer_fetch(HeldRef held, Caller caller);
  Task<> answer_fetch(StripeRef held, Caller caller);
  void on_given_up(const GivenUp& notice, const Caller& caller);
  void on_are_you_there(const AreYouThere& question, const Caller& caller);
  void on_can_you_give(const CanYouGive& question, const Caller& caller);
  void on_count_on_you(const CountOnYou& question, const Caller& caller);
  void on_do_you_have(const DoYouHave& question, const Caller& caller);
  void on_take_stripe(const TakeStripe& request, const Caller& caller, const Buffer& payload);

  Node& node_;
  WatchedJournal journal_;
  Holdings holdings_;
  Stripes stripes_;
  DiskWatch disk_watch_;
  Scrubber scrubber_;
  UnreadableRecords unreadable_;
  ForwardingNotes forwarding_notes_{node_};
  Presence presence_{node_, forwarding_notes_};
  LateFiles late_files_{node_};
  WriteBack write_back_;
  BurstWatch burst_;
  const ShardLog& shard_log_ = write_back_.shards().log;
  Watchlist watchlist_;
  PartnerWatch watch_;
  ParityWatch parity_watch_;
  Resends resends_{node_, stripes_, presence_, watch_, burst_};
  TakeOver take_over_;
  PassingOn passing_on_{node_, holdings_, stripes_, presence_};
  Repair repair_;
  Rebuilder rebuilder_;
  StoreSeeker store_seeker_{node_, stripes_, presence_};
  Spares spares_;
  Reinforcer reinforcer_;
  Surplus surplus_{node_, holdings_, stripes_, presence_, watch_, disk_watch_};
  CopyDesk copy_desk_{node_, holdings_, write_back_, watchlist_, watch_, presence_};
  Scope scope_;
};

}  // namespace tp
