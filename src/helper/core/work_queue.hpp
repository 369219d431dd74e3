// Bounds how much of one kind of work goes on at once. Urgent work has places of its own, so it never waits
// for the rest.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"

namespace tp {

// It must outlive its tickets.
class WorkQueue {
  struct Line;

 public:
  // Holds a place in the queue, and then a permit, until it is destroyed.
  class Ticket {
   public:
    // `called` is rung when its permit comes. Until then `is_urgent` is asked now and again.
    Ticket(WorkQueue& queue, Bell called, std::function<bool()> is_urgent);
    Ticket(WorkQueue& queue, Bell called, bool urgent);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    [[nodiscard]] bool has_permit() const { return has_turn_; }

   private:
    friend class WorkQueue;
    Bell called_;
    std::function<bool()> is_urgent_;
    Line* line_;
    std::list<Ticket*>::iterator place_;
    bool has_turn_ = false;
  };

  WorkQueue(Loop& loop, size_t urgent_at_once, size_t others_at_once);

 private:
  struct Line {
    size_t free_permits = 0;
    std::list<Ticket*> waiting;
    void call_next();
  };

  Task<> promote();

  Loop& loop_;
  Line urgent_;
  Line others_;
  Bell look_;  // Rung while a waiting ticket may yet become urgent.
  Scope scope_;
};

}  // namespace tp
