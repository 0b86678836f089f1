"""Flower's SecAgg+ for `benchmarks.performance.flower`. It runs in an environment that has only `flwr`.

python flower_secagg_app.py CLIENT_COUNT ROUND_COUNT PARAMETER_COUNT SHARE_COUNT

The workflow and the clients' modifier are Flower's own. Its deployment runtime starts a process for each
message, so pipes to resident processes replace it here: the times are a lower bound. The output is that of
`flower_app.py`. Each round's result is compared with the mean of the clients' updates.
"""

import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import flwr
import numpy as np
from flwr.client.mod import secaggplus_mod
from flwr.common.serde import message_from_proto, message_to_proto
from flwr.proto.message_pb2 import Message as ProtoMessage
from flwr.server.workflow import DefaultWorkflow, SecAggPlusWorkflow
from flwr.supercore.task_identity import TaskIdentity

RUN_ID, SERVER_ID, FIRST_CLIENT_ID = 1, 1, 2


class NoopClient(flwr.client.NumPyClient):
    """Returns the parameters as it received them, with the workflow's largest weight."""

    def fit(self, parameters, config):
        return parameters, 1000, {}


def send_message(connection, message) -> None:
    """Write `message` in Flower's wire format."""
    connection.send_bytes(message_to_proto(message).SerializeToString())


def receive_message(connection):
    """Invert `send_message`."""
    return message_from_proto(ProtoMessage.FromString(connection.recv_bytes()))


def run_client(node_id: int, connection) -> None:
    """Answer messages until the server ends."""
    app = flwr.client.ClientApp(client_fn=lambda context: NoopClient().to_client(), mods=[secaggplus_mod])
    context = flwr.common.Context(RUN_ID, node_id, {}, flwr.common.RecordDict(), {})
    server = multiprocessing.parent_process()
    while server.sentinel not in multiprocessing.connection.wait([connection, server.sentinel]):
        send_message(connection, app(receive_message(connection), context))


class PipeGrid:
    """The part of Flower's `Grid` that its workflows use."""

    run = SimpleNamespace(run_id=RUN_ID)

    def __init__(self, client_count: int) -> None:
        self._connections = {}
        for node_id in range(FIRST_CLIENT_ID, FIRST_CLIENT_ID + client_count):
            self._connections[node_id], child_connection = multiprocessing.Pipe()
            context = multiprocessing.get_context("fork")
            context.Process(target=run_client, args=(node_id, child_connection), daemon=True).start()
        self._executor = ThreadPoolExecutor(client_count)

    def get_node_ids(self) -> list[int]:
        """Return all clients."""
        return list(self._connections)

    def send_and_receive(self, messages, **_options):
        """Return the reply to each of `messages`, which are exchanged concurrently."""

        def exchange_message(message):
            send_message(connection := self._connections[message.metadata.dst_node_id], message)
            return receive_message(connection)

        return list(self._executor.map(exchange_message, messages))


def run_server(client_count: int, round_count: int, parameter_count: int, share_count: int) -> None:
    """Run FedAvg over all clients under SecAgg+, without evaluation."""
    TaskIdentity.run_id, TaskIdentity.node_id, TaskIdentity.task_id = RUN_ID, SERVER_ID, 1
    grid = PipeGrid(client_count)
    initial = np.random.default_rng(0).uniform(-1, 1, parameter_count).astype(np.float32)

    def finish_round(round_number, parameters, _config):
        # A halted round would leave the parameters unchanged, without the errors of quantization.
        assert (round_number == 0) == np.array_equal(parameters[0], initial)
        assert np.abs(parameters[0] - initial).max() < 1e-3
        print(time.monotonic(), flush=True)

    strategy = flwr.server.strategy.FedAvg(
        min_fit_clients=client_count,
        min_available_clients=client_count,
        fraction_evaluate=0.0,
        initial_parameters=flwr.common.ndarrays_to_parameters([initial]),
        evaluate_fn=finish_round,
    )
    context = flwr.server.LegacyContext(
        flwr.common.Context(RUN_ID, SERVER_ID, {}, flwr.common.RecordDict(), {}),
        flwr.server.ServerConfig(num_rounds=round_count),
        strategy,
    )
    DefaultWorkflow(SecAggPlusWorkflow(share_count, share_count // 2 + 1))(grid, context)
    sys.stdin.read()


if __name__ == "__main__":
    run_server(*map(int, sys.argv[1:]))
