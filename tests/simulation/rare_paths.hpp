#pragma once

#include <array>

namespace tp::sim {

// A sweep proves little about a path that it never took.
constexpr std::array kRarePaths{
    // Counted by helpers.
    "analysis_share_moved", "analysis_shares_mapped", "backup_flushed_on_request", "backup_promoted",
    "ballot_outbid", "blocks_flushed_early", "blocks_found_lost", "commit_answered_from_manifest",
    "commit_answered_from_memory", "config_heard_from_member", "drained", "earlier_commit_finished",
    "flush_all_holders", "flush_everyone", "flush_other_holders", "half_accepted_register_finished",
    "handover_driven_by_sealed_member", "handover_lost", "handover_read_restarted_member",
    "handover_read_wiped_member", "handover_target_replaced", "handover_waits_for_member",
    "handover_without_forgotten_member", "handover_won", "ledger_entry_damaged", "ledger_of_two",
    "ledger_parked", "ledger_unparked", "ledgers_recovered", "member_sealed", "opening_passed_on",
    "pack_put_off", "pack_write_failed", "pieces_cancelled", "pieces_put_off", "pieces_refused",
    "proposal_retried", "record_damaged", "record_packed_for_lost_partner", "record_passed_to_peers",
    "record_read_back", "record_repaired", "record_write_failed", "records_dropped_as_published",
    "records_never_placed", "records_recovered", "records_refused", "relay_failed", "relayed_first_copy",
    "relayed_whole_copy", "relays_found_stale", "staging_failed", "step_badly_tiled",
    "step_published_by_another", "step_published_by_backup", "step_waits_for_holder",
    "surplus_record_ignored", "too_far_ahead", "vote_write_failed",
    // As copies are given up.
    "surplus_copy_dropped", "tidying_handed_on", "parity_replaced_by_copies", "pack_waited_for_ballast",
    // With rival drivers, or a stale etcd.
    "handover_adopted_nominee", "handover_offered_again", "epoch_read_from_store", "parking_found_work",
    // With a ledger of several pages.
    "ledger_copied_early",
    // With parity.
    "record_fetched_for_stripe", "record_rebuilt", "sibling_fetched", "sibling_read_from_store",
    "stripe_flushed_on_request", "stripe_left_in_store", "stripes_dropped_as_published", "stripes_recovered",
    "stripes_refused", "cheat_with_parity",
    // As runs go idle, leave and come back.
    "idle_ledger_parked", "ledger_read_in_pages", "run_brought_back", "run_left",
    // Counted by the simulation.
    "answer_busy", "answer_closed", "answer_conflict", "answer_in_doubt", "cheat_with_a_used_ballot",
    "cheat_with_an_undecodable_record", "cheat_with_unstaged_bytes", "commit_of_several_blocks",
    "fault_aimed_by_frame", "frames_replayed", "lost_block_sent_again", "piece_in_several_parts",
    "piece_of_several_raw_blocks", "piece_of_several_records", "piece_outlived_its_credit", "record_shrunk",
    "refused_block_changed", "released_entry_came_back", "second_round", "transaction_in_doubt",
    "uplink_did_not_start", "uplink_started_again", "write_landed_after_its_error"};

// With two failures, which shares the code of the others.
constexpr std::array kRarePathsOfTwo{"fault_holders_lost", "parity_fetched",      "record_passed_to_peers",
                                     "record_rebuilt",     "record_repaired",     "setting_took_effect",
                                     "stripe_copied",      "stripe_left_in_store"};

// Of --lost-stripe. Plain seeds take it too seldom to be sure of it.
constexpr std::array kRarePathsOfALostStripe{"record_rebuilt_in_store"};
// Of --resends.
constexpr std::array kRarePathsOfResends{"record_resent",           "parity_resent",
                                         "sender_could_not_resend", "sender_left_in_its_turn",
                                         "senders_turn_ran_out",    "flush_passed_to_successor",
                                         "record_rebuilt"};
// Of --slow-mount, likewise.
constexpr std::array kRarePathsOfASlowMount{"slow_assembler_yielded"};

}  // namespace tp::sim
