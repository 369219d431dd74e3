// Where things lie in a store. Users' names are percent-encoded, so none can leave its folder.
//
//   NAME/.owner
//   NAME/.order                     (spares a new run a look at every older one's declaration)
//   NAME/RUN/declaration            (pointer 0: the uid of the first run that had this name)
//   NAME/RUN/head/NUMBER            (later pointers)
//   NAME/RUN/UID/                   (the run's folder)
//   .unfinished/POOL/NOTE           (names a run that is open, or has unpublished blocks)
//
// In a run's folder:
//
//   declaration
//   closed                 (present once the run is closed; tells how it stood then)
//   manifests/INDEX        (12 digits)
//   steps/INDEX/FILE       (packs and attachments, and a whole step's index)
//   numbers/INDEX_NUMBER   (empty; tells the number of a whole step)
//   numbers/static         (empty; the first whole step has static fields)
//   attributes/INDEX       (the attributes that a whole step changed)
//   digests/INDEX          (those of a step that the pool has deleted)
//   epochs/NUMBER          (12 digits; a link of the run's chain)
//   ledgers/NUMBER         (12 digits; the snapshot that was made for that epoch)
//   finished               (empty; its writers ended it)
//   deleted                (empty; present once the whole run is deleted)
//   deleted-FROM-TO        (empty; the steps from one index to just below the other are deleted)
//   intact                 (empty; absent while steps are deleted from a store that takes no write)
//
// A run of an earlier release has its declaration in place of pointer 0. Its other files are in NAME/RUN, or
// in NAME/RUN/UID if it is nested.
#pragma once

#include "common/format/declaration.hpp"

namespace tp::layout {

// A file name for any text. It never starts with a dot, and letters, digits, '-' and '_' stay as they are.
std::string escape(std::string_view name);
// The inverse. Empty for a file name that escape() cannot have made.
std::optional<std::string> unescape(std::string_view file_name);

std::string name_folder(std::string_view name);
std::string owner(std::string_view name);
std::string run_order(std::string_view name);
// What a user moves or removes. Every run of that name has it.
std::string home_folder(const RunId& run);
// Where this run's files are. Only a whole id tells.
std::string run_folder(const RunId& run);
// Of the run whose folder has this name.
std::optional<RunUid> uid_in(std::string_view folder_name);
std::string pointer_folder(const RunId& name);
std::string pointer(const RunId& name, uint64_t number);
uint64_t folder_hash(const RunId& run);
// It has the declaration and all other files.
std::string declaration_folder(const RunId& run);
// For a name alone, this is pointer 0, which every name in use has.
std::string declaration(const RunId& run);
std::string closed(const RunId& run);
std::string manifest_folder(const RunId& run);
std::string manifest(const RunId& run, StepIndex step);
std::string steps_folder(const RunId& run);
std::string step_folder(const RunId& run, StepIndex step);
std::string step_file(const RunId& run, StepIndex step, std::string_view file);
std::string number_folder(const RunId& run);
std::string step_number(const RunId& run, StepIndex step, int64_t number);
std::string static_mark(const RunId& run);
std::string attribute_folder(const RunId& run);
std::string attributes(const RunId& run, StepIndex step);
std::string digest_folder(const RunId& run);
std::string digests(const RunId& run, StepIndex step);
std::string ledger_folder(const RunId& run);
std::string ledger(const RunId& run, uint64_t generation);
std::string epoch_folder(const RunId& run);
std::string epoch(const RunId& run, uint64_t number);
// Only earlier releases wrote these three.
std::string claim(const RunId& run, uint64_t generation);
std::string free(const RunId& run, uint64_t generation);
std::string successor(const RunId& run, uint64_t config);
std::string finished(const RunId& run);
std::string deleted(const RunId& run);
// Empty. Another run may have taken over its name. It only tells a survey of usage to look for that.
std::string replaced(const RunId& run);
// Empty. `rm --all` has begun while the run was being closed, so closing need not wait for its blocks.
std::string deleting(const RunId& run);
// Empty. In a deleted run: the steps of older runs that it replaced stay out of the timeline.
std::string supersedes(const RunId& run);
// In a folder that exists, since a new one takes a block that a full disk lacks.
std::string deletion(const RunId& run, StepIndex from, StepIndex to);
std::string intact(const RunId& run);
std::string launch_folder(const RunId& mark);
std::string launch(const RunId& mark, uint64_t number);
std::string launch_seat(const RunId& mark, uint64_t number, uint64_t machine);
std::string launch_starter(const RunId& mark, uint64_t starter);
std::string unfinished_folder(std::string_view pool);

// The number in the name of a manifest, step folder or ledger snapshot. Empty for any other name.
std::optional<uint64_t> number_in(std::string_view file_name);

// True if `name` names a file directly inside a folder, and nothing outside it.
bool is_file_name(std::string_view name);

constexpr std::string_view kDeletionPrefix = "deleted-";
constexpr std::string_view kPackSuffix = ".pack";
constexpr std::string_view kStripeSuffix = ".stripe";

}  // namespace tp::layout
