// The numbers that the writers of whole steps gave them. Each is in the name of an empty file, so that one
// listing tells them all, and they outlive the deletion of their steps. Every call blocks.
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

// Before the step's manifest is created. So a step that has a number is complete, and may be unpublished.
Result<> note_step_number(Store& store, const RunId& run, StepIndex step, int64_t number,
                          bool has_static_fields);

struct NumberNotes {
  std::map<StepIndex, int64_t> numbers;
  bool has_static_fields = false;  // The first step. It means nothing while that has no number.
};
Result<NumberNotes> read_number_notes(Store& store, const RunId& run);

inline Result<std::map<StepIndex, int64_t>> read_step_numbers(Store& store, const RunId& run) {
  return read_number_notes(store, run).map([](NumberNotes&& notes) { return std::move(notes.numbers); });
}

// Of any run. Every later step needs the first one then.
Result<bool> first_step_has_static_fields(Store& store, const Declaration& declaration);

// Creates a file that every assembler of a step would, and that must not stay in a namesake's folder.
Result<> create_lasting_file(Store& store, const RunId& run, const std::string& key, const Buffer& contents);

}  // namespace tp
