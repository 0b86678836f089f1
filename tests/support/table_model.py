"""A custom model with an embedding table. Release 8a9433c trained it for fixtures/custom_export_v1."""

import torch
from torch import nn

from fallowmere.models.pytorch import TorchModel

TABLE_SIZE = 64


class Encoder(nn.Module):
    def __init__(self, schema):
        super().__init__()
        self.table = nn.Embedding(TABLE_SIZE, 2)
        self.layer = nn.Linear(schema.numeric_width + 2 * len(schema.categorical), 4)

    def forward(self, transactions):
        embedded = self.table(transactions.categorical % TABLE_SIZE).flatten(1)
        return torch.tanh(self.layer(torch.cat([transactions.numeric, embedded], dim=1)))


def create_model(schema):
    return TorchModel(create_encoder=lambda: Encoder(schema), create_head=lambda: nn.Linear(4, 1))
