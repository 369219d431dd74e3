#include "helper/ledger/life.hpp"

#include <array>

namespace tp {
namespace {

enum Cause : uint8_t { kWon, kLost, kSuperseded, kStopped, kPromise, kAccept, kReleased, kCauses };

using Next = std::optional<CopyStage>;

constexpr std::array<std::array<Next, kCauses>, 6> transitions() {
  using enum CopyStage;
  constexpr Next kNo;
  // clang-format off
  return {{
      //              won       lost      superseded stopped    promise  accept   released
      /* offered  */ {kVoting,  kGone,    kRetired,  kStranded, kSealed, kSealed, kGone},
      /* stranded */ {kSealed,  kGone,    kRetired,  kStranded, kSealed, kSealed, kGone},
      /* voting   */ {kVoting,  kNo,      kRetired,  kSealed,   kSealed, kSealed, kGone},
      /* sealed   */ {kSealed,  kNo,      kRetired,  kSealed,   kSealed, kSealed, kGone},
      /* retired  */ {kRetired, kRetired, kRetired,  kRetired,  kNo,     kNo,     kGone},
      /* gone     */ {kGone,    kGone,    kGone,     kGone,     kNo,     kNo,     kGone},
  }};
  // clang-format on
}

// Nothing for news of an earlier epoch.
std::optional<Cause> cause_of(const Epoch& own, const CopyEvent& event) {
  if (std::holds_alternative<copy_event::Stopped>(event)) return kStopped;
  if (std::holds_alternative<copy_event::Promise>(event)) return kPromise;
  if (std::holds_alternative<Nominee>(event)) return kAccept;
  if (std::holds_alternative<copy_event::Released>(event)) return kReleased;
  const Epoch& decided = std::get<copy_event::Learned>(event).epoch;
  if (decided.id == own.id) return kWon;
  if (decided.number > own.number) return kSuperseded;
  return decided.number > own.follows ? std::optional(kLost) : std::nullopt;
}

void check_life(const CopyLife& life, const Epoch& own) {
  invariant(!life.accepted || life.accepted->ballot <= life.promised, "an accept is a promise too");
  invariant(life.promised == Ballot() || life.stage >= CopyStage::kSealed,
            "a member that promises is sealed");
  invariant(life.stage != CopyStage::kRetired || (life.head && life.head->number > own.number),
            "a tombstone names a later epoch");
}

}  // namespace

CopyEffect advance_life(CopyLife& life, const Epoch& own, const CopyEvent& event) {
  const std::optional<Cause> cause = cause_of(own, event);
  if (!cause) return CopyEffect::kNone;
  const Next next = transitions().at(static_cast<size_t>(life.stage)).at(*cause);
  if (!next) return CopyEffect::kRefused;
  const auto* nominee = std::get_if<Nominee>(&event);
  if (nominee != nullptr && (nominee->ballot < life.promised || nominee->epoch.follows != own.number))
    return CopyEffect::kRefused;
  // Drivers that disagree on who is forgotten may have heard sets that do not meet.
  if (nominee != nullptr && !nominee->is_heard && life.accepted &&
      life.accepted->epoch.id != nominee->epoch.id)
    return CopyEffect::kRefused;

  invariant(*next >= life.stage, "a copy never goes back");
  bool changed = std::exchange(life.stage, *next) != *next;
  if (changed && *next == CopyStage::kRetired) life.head = std::get<copy_event::Learned>(event).epoch;
  if (const auto* promise = std::get_if<copy_event::Promise>(&event);
      promise && promise->ballot > life.promised) {
    life.promised = promise->ballot;
    changed = true;
  }
  if (nominee != nullptr) {
    life.promised = nominee->ballot;
    life.accepted = *nominee;
    changed = true;
  }
  check_life(life, own);
  return changed ? CopyEffect::kChanged : CopyEffect::kNone;
}

void join_lives(CopyLife& life, const CopyLife& other) {
  life.stage = std::max(life.stage, other.stage);
  life.promised = std::max(life.promised, other.promised);
  if (other.accepted && (!life.accepted || life.accepted->ballot < other.accepted->ballot))
    life.accepted = other.accepted;
  if (other.head && (!life.head || life.head->number < other.head->number)) life.head = other.head;
}

}  // namespace tp
