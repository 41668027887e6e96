/* The smallest data plane that can be a server of a tidegate region: one packet at a time, on 127.0.0.1.
 *
 *   forwarder REGION_FILE SERVER_ID DATA_PORT NEXT_HOP_PORT
 */
#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier): for ppoll(). */

#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <tidegate/tidegate.h>

static volatile sig_atomic_t stopping;
static tidegate_server* server;
static int data_socket;
static struct sockaddr_in next_hop;
static struct iovec held[TIDEGATE_MAX_TICKETS];

static void on_signal(int number) { stopping = number; }

static struct sockaddr_in loopback(const char* port) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(atoi(port)), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static bool send_on(const void* datagram, size_t size) {
  return sendto(data_socket, datagram, size, MSG_DONTWAIT, (const struct sockaddr*)&next_hop,
                sizeof next_hop) >= 0;
}

static void forward(const void* datagram, size_t size) {
  tidegate_packet packet;
  if (!tidegate_parse_vxlan(datagram, size, &packet)) return;
  const bool may_leave = tidegate_may_send(server) || tidegate_may_send_late(server, &packet);
  if (!may_leave || !send_on(datagram, size)) tidegate_unsent(server, &packet, 1);
}

static void send_released_packets(void) {
  size_t count = 0;
  const tidegate_decision* released = tidegate_release(server, &count);
  for (size_t i = 0; i < count; ++i) {
    const struct iovec packet = held[released[i].ticket];
    if (released[i].verdict == TIDEGATE_FORWARD && packet.iov_base) forward(packet.iov_base, packet.iov_len);
    free(packet.iov_base);
  }
}

static bool passes_uncharged(const void* datagram, size_t size, const struct sockaddr_in* sender) {
  tidegate_tunnel from = {.port = sender->sin_port};
  memcpy(from.address, &sender->sin_addr, sizeof sender->sin_addr);
  return tidegate_passes_uncharged(server, datagram, size, &from);
}

static void police_one_packet(void) {
  char datagram[9216];
  struct sockaddr_in sender = {0};
  const ssize_t size = recvfrom(data_socket, datagram, sizeof datagram, MSG_DONTWAIT,
                                (struct sockaddr*)&sender, &(socklen_t){sizeof sender});
  if (size < 0) return;
  if (passes_uncharged(datagram, size, &sender)) {
    send_on(datagram, size);
    return;
  }
  tidegate_packet packet;
  if (!tidegate_parse_vxlan(datagram, size, &packet)) return;

  tidegate_decision decision;
  tidegate_admit(server, &packet, 1, &decision);
  if (decision.verdict == TIDEGATE_FORWARD) forward(datagram, size);
  if (decision.verdict == TIDEGATE_HOLD) {
    void* const copy = malloc(size);
    held[decision.ticket] = (struct iovec){copy ? memcpy(copy, datagram, size) : NULL, size};
  }
}

static void wait_for_work(void) {
  struct pollfd inputs[] = {{.fd = data_socket, .events = POLLIN},
                            {.fd = tidegate_fd(server), .events = POLLIN}};
  const int64_t timeout = tidegate_timeout_ns(server);
  ppoll(inputs, 2, &(struct timespec){timeout / 1000000000, timeout % 1000000000}, NULL);
}

int main(int argc, char** argv) {
  if (argc != 5) {
    fputs("usage: forwarder REGION_FILE SERVER_ID DATA_PORT NEXT_HOP_PORT\n", stderr);
    return 2;
  }
  const struct sockaddr_in data_port = loopback(argv[3]);
  next_hop = loopback(argv[4]);
  data_socket = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(data_socket, (const struct sockaddr*)&data_port, sizeof data_port) != 0) {
    perror("cannot bind the data port");
    return 1;
  }
  char error[256];
  server = tidegate_open(argv[1], argv[2], error, sizeof error);
  if (!server) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  signal(SIGTERM, on_signal);
  signal(SIGINT, on_signal);
  while (!tidegate_has_left(server)) {
    wait_for_work();
    if (stopping) tidegate_leave(server);
    tidegate_serve(server);
    send_released_packets();
    police_one_packet();
    tidegate_sent(server);
  }
  tidegate_close(server);
  return 0;
}
