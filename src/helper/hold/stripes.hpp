// The stripes whose parity a helper holds, on its disk alone, until none of their records needs it.
#pragma once

#include "common/env/journal.hpp"
#include "common/format/stripe.hpp"
#include "helper/hold/attempts.hpp"
#include "helper/hold/messages.hpp"
#include "helper/hold/reinforcing_room.hpp"
#include "helper/node/node.hpp"

namespace tp {

// Keeps the latest few, and the latest last.
void add_partners(Holders& partners, const Holders& others);

// The time that a sender has to replace a part of its stripe: see helper/hold/resends.hpp.
struct SendersTurn {
  Incarnation lost{};  // The holder for which it was last asked.
  Instant ends = Instant::min();
};

struct HeldStripe {
  struct Member {
    enum class State : uint8_t {
      kWithHolder,  // Who will write it.
      kOverdue,     // Its holder has it, but this helper is to write it.
      kMissing,     // Its holder has gone, is silent or does not have it.
      kSafe,        // Without this stripe: in the store, in this helper's holdings, or on enough other disks.
    };
    RecordVersion version;
    uint64_t size = 0;
    Incarnation holder{};  // That gave its receipt.
    uint64_t disk = 0;
    Holders heirs;  // That it was passed on to.
    State state = State::kWithHolder;
    bool awaited = false;     // By an assembler.
    bool may_return = false;  // It is safe by a repair, which can be undone: see helper/hold/spares.hpp.
    uint32_t copies = 0;      // Besides its holder's, as that has last said.
    SendersTurn turn;
    bool has_moved = false;  // Its holder is a successor, which the journal's entry does not name.

    [[nodiscard]] bool is_safe() const { return state == State::kSafe; }
    [[nodiscard]] bool is_missing() const { return state == State::kMissing; }
    [[nodiscard]] bool is_due() const { return !is_safe() && (awaited || state != State::kWithHolder); }
  };
  StepName step;
  std::vector<Member> members;
  uint64_t size = 0;
  Instant since;                          // Its holders are trusted to write their records.
  std::optional<Journal::EntryId> entry;  // Empty once it is dropped.
  uint64_t hash = 0;                      // Of its records.
  uint32_t row = 0;
  Holders fellows;  // That have its other parities. After a restart, the holders of its records tell of them.
  bool is_surveyed = false;         // Those have been asked.
  bool is_outdated = false;         // The pool has been set to bear more failures than it has parities.
  bool owes_tidying = false;        // As Held::owes_tidying.
  bool is_unsound = false;          // Its entry failed its last check.
  bool finds_no_room = false;       // For its records on this disk, which is full, fails or hangs.
  bool is_left_to_drainer = false;  // This helper drains, and the holders neither store nor copy the records.
  Holders partners;                 // Other helpers that have synced it.
  Attempts rebuilding;              // These two are repair's.
  Attempts copying;
  Attempts storing;
  Instant exposed_since = Instant::max();
  Instant lacks_since = Instant::max();  // A record.
  std::optional<Instant> stuck_since;    // A record that is due can be neither fetched nor rebuilt.
  size_t failures_with_store = 0;
  LinkId sender = 0;  // On which it came, unless from a helper or the disk.

  // Nothing protects its other records while one that is missing cannot be rebuilt.
  [[nodiscard]] bool is_broken() const { return stuck_since && lacks_a_record(); }
  [[nodiscard]] bool lacks_a_record() const { return std::ranges::any_of(members, &Member::is_missing); }
  [[nodiscard]] Holding held_as() const { return row == 0 ? Holding::kParity : Holding::kFurther; }
  [[nodiscard]] bool protects_nothing() const { return is_unsound || is_broken(); }
};
using StripeRef = std::shared_ptr<HeldStripe>;

class Stripes {
 public:
  Stripes(Node& node, Journal& journal, ReinforcingRoom& room)
      : node_(node), journal_(journal), room_(room) {}

  // Holds it once it is synced, unless it does already. `done` runs later.
  void add(const Stripe& stripe, const Holders& partners, LinkId sender, std::function<void(Result<>)> done);
  // An entry that the journal had at the start.
  void recover(Journal::EntryId entry, const Buffer& bytes);
  // kCorrupt if it is damaged.
  Task<Result<Stripe>> load(StripeRef held);
  // Drops the stripes that this leaves with nothing to protect. `heirs` have them now.
  void note_safe(const StepName& step, std::span<const RecordVersion> records, const Holders& heirs = {},
                 bool is_repair = false);
  // Drops those that it has kept only for records that now will not return.
  void drop_spent();
  // The sender's word on who has the other parities of the stripe of these records.
  void note_fellows(const StepName& step, std::span<const RecordKey> records, const Holders& fellows) const;
  // What a check of its entry has shown.
  void note_check(const StripeRef& held, const Result<>& outcome) const;
  // Unless it is safe.
  void note(HeldStripe& held, HeldStripe::Member& member, HeldStripe::Member::State state) const;
  // Only if that helper has said that it has the missing record, and is apart from the stripe's other
  // holders.
  void note_successor(HeldStripe& held, HeldStripe::Member& member, const Identity& successor) const;
  // Only if its records are safe, or it is in the store or on enough other disks.
  void drop(const StripeRef& held);
  void drop_as_published(const StripeRef& held);
  // The same, for one that is damaged or has been left in the store, so that its records may be lost.
  void abandon(const StripeRef& held);
  // These two remember such a stripe while its run is in the pool, since a step may be open for any time.
  [[nodiscard]] bool was_abandoned(const StepName& step, const RecordKey& key) const;
  [[nodiscard]] bool has_had_any() const;

  [[nodiscard]] const std::map<StepName, std::vector<StripeRef>>& by_step() const { return by_step_; }
  [[nodiscard]] std::vector<StripeRef> of(const StepName& step) const;
  // The disks that were to have this record, by the stripes for which it is safe without them.
  [[nodiscard]] std::vector<uint64_t> disks_relieved_of(const StepName& step,
                                                        const RecordVersion& record) const;
  // By the hash of its records. Null if there is none.
  [[nodiscard]] StripeRef find(const StepName& step, uint64_t hash, std::optional<uint32_t> row = {}) const;
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }

  std::function<void()> on_change;
  std::function<void(const StepName&, const Holders& heirs)> on_left;  // A record now rests on them alone.
  std::function<void()> on_doubt;  // A record that is not safe has changed its state.

 private:
  [[nodiscard]] bool is_spent(const HeldStripe& held) const;
  void insert(const Stripe& head, uint64_t size, Journal::EntryId entry, const Holders& partners = {},
              LinkId sender = 0);

  Node& node_;
  Journal& journal_;
  ReinforcingRoom& room_;
  uint64_t held_bytes_ = 0;
  std::map<StepName, std::vector<StripeRef>> by_step_;
  std::map<RunId, std::set<std::pair<StepIndex, RecordKey>>> abandoned_;
};

// The helper's name in receipts, which outlasts its incarnations.
inline uint64_t disk_of(const HelperId& helper) { return checksum(bytes_of(helper)); }
// That incarnation, or else a later one with its disk. Null if there is neither.
const HelperEntry* helper_with(const Directory& directory, Incarnation incarnation, uint64_t disk);

}  // namespace tp
