// Preloaded into a process, this delays or fails its file calls, or stops it just before a chosen call.
// The test changes the rule while it runs, through the file that IO_SHIM_RULE names: see shim.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kOpen = 1, kRead = 2, kWrite = 4, kSync = 8, kName = 16, kSend = 32, kDirectRead = 64, kStat = 128 };
enum { kRequest = 256, kSixthPageRead = 512 };
enum { kPathBytes = 1024, kHeaderBytes = 32, kTypeOffset = 24 };
enum { kPageBytes = 4096, kSixthPage = 5 * kPageBytes };

struct Rule {
  atomic_int calls;  // The kinds of call that it applies to. Set last.
  atomic_int matches;
  int skipped;  // This many matches pass first.
  int delay_ms;
  int error;
  int signal;      // Raised once.
  char text[512];  // A call matches if its path, or what it sends, holds this.
};

static struct Rule* rule;

#define REAL(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

__attribute__((constructor)) static void map_rule(void) {
  const int file = REAL(open)(getenv("IO_SHIM_RULE"), O_RDWR);
  rule = mmap(NULL, sizeof *rule, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (rule == MAP_FAILED) abort();
  close(file);
}

static int watches(int call) { return rule != NULL && (rule->calls & call) != 0; }

// Applies the rule to a call that matches. If the call is to fail, sets errno.
static int strikes(void) {
  const int earlier = atomic_fetch_add(&rule->matches, 1);
  if (earlier < rule->skipped) return 0;
  if (earlier == rule->skipped && rule->signal != 0) (void)raise(rule->signal);
  for (int ms = 0; ms < rule->delay_ms && rule->calls != 0; ms += 10) usleep(10000);
  if (rule->error == 0) return 0;
  errno = rule->error;
  return 1;
}

static int fails(const void* subject, size_t size) {
  return memmem(subject, size, rule->text, strlen(rule->text)) != NULL && strikes();
}

// `name` is relative to `file`, as in openat().
static int fails_at(int call, int file, const char* name) {
  if (!watches(call)) return 0;
  char link[kPathBytes];
  char folder[kPathBytes] = "";
  char path[2 * kPathBytes];
  (void)snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (file != AT_FDCWD && readlink(link, folder, sizeof folder - 1) < 0) return 0;
  (void)snprintf(path, sizeof path, "%s/%s", folder, name);
  char pattern[sizeof rule->text + 2];
  (void)snprintf(pattern, sizeof pattern, "*%s*", rule->text);
  return fnmatch(pattern, path, 0) == 0 && strikes();
}

static int open_with(int folder, const char* name, int flags, va_list rest) {
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  return fails_at(kOpen, folder, name) ? -1 : REAL(openat)(folder, name, flags, mode);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved ones.
int open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_with(AT_FDCWD, name, flags, rest);
  va_end(rest);
  return file;
}

int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_with(folder, name, flags, rest);
  va_end(rest);
  return file;
}

int stat(const char* name, struct stat* status) {
  return fails_at(kStat, AT_FDCWD, name) ? -1 : fstatat(AT_FDCWD, name, status, 0);
}

ssize_t pread(int file, void* bytes, size_t size, off_t at) {
  const int has_page = at < kSixthPage + kPageBytes && at + (off_t)size > kSixthPage;
  if (has_page && fails_at(kSixthPageRead, file, "")) return -1;
  const int is_direct = watches(kDirectRead) && (fcntl(file, F_GETFL) & O_DIRECT) != 0;
  return fails_at(is_direct ? kDirectRead : kRead, file, "") ? -1 : REAL(pread)(file, bytes, size, at);
}

ssize_t write(int file, const void* bytes, size_t size) {
  return fails_at(kWrite, file, "") ? -1 : REAL(write)(file, bytes, size);
}

ssize_t writev(int file, const struct iovec* parts, int count) {
  return fails_at(kWrite, file, "") ? -1 : REAL(writev)(file, parts, count);
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  return fails_at(kWrite, file, "") ? -1 : REAL(pwrite)(file, bytes, size, at);
}

int fsync(int file) { return fails_at(kSync, file, "") ? -1 : REAL(fsync)(file); }

int fdatasync(int file) { return fails_at(kSync, file, "") ? -1 : REAL(fdatasync)(file); }

int linkat(int from_folder, const char* from, int folder, const char* name, int flags) {
  return fails_at(kName, folder, name) ? -1 : REAL(linkat)(from_folder, from, folder, name, flags);
}

int renameat(int from_folder, const char* from, int folder, const char* name) {
  return fails_at(kName, folder, name) ? -1 : REAL(renameat)(from_folder, from, folder, name);
}

// A frame's header begins a part of the message. A request of type 36 matches the text "<36>".
static int fails_for_request(const struct msghdr* message) {
  for (size_t i = 0; i < message->msg_iovlen; ++i) {
    const unsigned char* header = message->msg_iov[i].iov_base;
    if (message->msg_iov[i].iov_len < kHeaderBytes || memcmp(header + kTypeOffset + 1, "\0\0", 3) != 0)
      continue;
    char type[8];
    if (fails(type, (size_t)snprintf(type, sizeof type, "<%d>", header[kTypeOffset]))) return 1;
  }
  return 0;
}

// Frames go out this way. For kSend, only an empty text matches them.
ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  if (watches(kRequest) && fails_for_request(message)) return -1;
  return watches(kSend) && fails("", 0) ? -1 : REAL(sendmsg)(socket, message, flags);
}

ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  return watches(kSend) && fails(bytes, size) ? -1 : REAL(send)(socket, bytes, size, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
