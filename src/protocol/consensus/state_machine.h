#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/region.h"

namespace tidegate::consensus {

// The state that the replicas keep alike. A command reaches it only once it can no longer be lost, so
// whatever it holds may be shown to clients and fed to servers. It starts empty in each process.
class StateMachine {
 public:
  // The state at one moment, untouched by later commands. It is used and destroyed on another thread.
  class Image {
   public:
    virtual ~Image() = default;
    [[nodiscard]] virtual std::string serialize() const = 0;
  };

  // A state that decode() has made ready, so that restore() has little left to do.
  class Decoded {
   public:
    virtual ~Decoded() = default;
  };

  // A command on its way to being applied. Nothing shows of it before `finish`, which gives its result and
  // takes a few milliseconds at most. It may be dropped unfinished, and must be after a restore().
  struct Application {
    std::function<void()> prepare;  // If set, it must run first, and on another thread.
    std::function<std::string()> finish;
    std::size_t cost = 0;  // Of `finish`, in tenths of a microsecond, roughly.
  };

  virtual ~StateMachine() = default;

  // Deterministic. A refusal is a result like any other.
  virtual std::string apply(std::string_view command) = 0;

  // The same in parts, for an event loop. One at a time, and only once settled. `command` must outlive it.
  [[nodiscard]] virtual Application begin(std::string_view command) {
    return {.finish = [this, command] { return apply(command); }};
  }

  // Not OK once it has been given a command that this program does not know. That changed nothing, and has no
  // result. Other replicas may have applied it, so this one must apply no more.
  [[nodiscard]] virtual absl::Status failure() const { return absl::OkStatus(); }

  // A finished command may leave work that no reader can tell is missing. settle() does about `most` of it,
  // in units of cost, and returns how much.
  [[nodiscard]] virtual bool settled() const { return true; }
  virtual std::size_t settle(std::size_t /*most*/) { return 0; }

  // Runs on the event loop: a few milliseconds at most.
  [[nodiscard]] virtual std::unique_ptr<Image> capture() = 0;

  // Runs on another thread while commands are applied, so it must not look at the current state.
  [[nodiscard]] virtual absl::StatusOr<std::unique_ptr<Decoded>> decode(std::string_view bytes) const = 0;

  // Jumps forward to a state from decode(). `state` is destroyed on another thread afterwards, so swapping
  // the old state into it keeps that cost off the event loop too.
  virtual void restore(Decoded& state) = 0;

  // Witnesses are drawn from `servers`. While `next_replicas` is not empty, the leader moves the voters
  // towards it, and then submits finish_replica_change().
  [[nodiscard]] virtual const Region& region() const = 0;

  // A command that moves `next_replicas` into `replicas`, unless it has changed since this call.
  [[nodiscard]] virtual std::string finish_replica_change() const = 0;
};

}  // namespace tidegate::consensus
