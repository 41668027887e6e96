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
#include <tidegate/tidegate.h>

static volatile sig_atomic_t stopping;
static int data_socket;
static struct sockaddr_in next_hop;

static void on_signal(int number) { stopping = number; }

static struct sockaddr_in loopback(const char* port) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(atoi(port)), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static void free_packets(void* context, const tidegate_buffer* buffers, size_t count) {
  (void)context;
  for (size_t i = 0; i < count; ++i) free(buffers[i].bytes);
}

static size_t send_packets(void* context, const tidegate_buffer* buffers, size_t count) {
  size_t sent = 0;
  while (sent < count && sendto(data_socket, buffers[sent].bytes, buffers[sent].size, MSG_DONTWAIT,
                                (const struct sockaddr*)&next_hop, sizeof next_hop) >= 0)
    ++sent;
  free_packets(context, buffers, sent);
  return sent;
}

/* Returns how many packets it has read: one or none. */
static size_t receive_packet(tidegate_buffer* buffer) {
  char datagram[9216];
  struct sockaddr_in sender = {0};
  const ssize_t size = recvfrom(data_socket, datagram, sizeof datagram, MSG_DONTWAIT,
                                (struct sockaddr*)&sender, &(socklen_t){sizeof sender});
  void* const copy = size > 0 ? malloc(size) : NULL;
  if (!copy) return 0;
  *buffer =
      (tidegate_buffer){.bytes = memcpy(copy, datagram, size), .size = size, .from.port = sender.sin_port};
  memcpy(buffer->from.address, &sender.sin_addr, sizeof sender.sin_addr);
  return 1;
}

static void forward_until_stopped(tidegate_server* server) {
  const tidegate_data_plane plane = {.format = TIDEGATE_VXLAN, .send = send_packets, .free = free_packets};
  struct pollfd inputs[] = {{.fd = data_socket, .events = POLLIN},
                            {.fd = tidegate_fd(server), .events = POLLIN}};
  while (!tidegate_has_left(server)) {
    if (stopping) tidegate_withdraw(server);
    tidegate_buffer buffer;
    const size_t count = receive_packet(&buffer);
    const int64_t timeout = tidegate_run(server, &buffer, count, &plane);
    ppoll(inputs, 2, &(struct timespec){timeout / 1000000000, timeout % 1000000000}, NULL);
  }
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
  tidegate_server* const server = tidegate_open(argv[1], argv[2], error, sizeof error);
  if (!server) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  signal(SIGTERM, on_signal);
  signal(SIGINT, on_signal);
  forward_until_stopped(server);
  tidegate_close(server);
  return 0;
}
