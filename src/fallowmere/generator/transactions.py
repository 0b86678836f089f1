"""Card transactions: hidden standard normal traits, and the raw columns that a bank records of them."""

from dataclasses import dataclass, fields

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.data.schema import Schema

Array = NDArray[np.float64]
Indices = NDArray[np.int64]

SCHEMA = Schema(
    numeric=(
        "amount",
        "hour",
        "account_age_days",
        "balance",
        "distance_km",
        "seconds_since_previous",
        "count_24h",
        "amount_to_average",
        "declines_7d",
        "device_age_days",
        "network_risk_score",
        "cardholder_age",
    ),
    categorical=("merchant_id", "merchant_category", "country", "card_product", "channel"),
    label="is_fraud",
    source="label_source",
    segment="channel",
)
TRAIT_COUNT = len(SCHEMA.numeric)
AMOUNT_TRAIT, HOUR_TRAIT = 0, 1
CHANNELS = ("chip", "online", "contactless", "wallet", "recurring", "atm")
CHANNEL_SHARES = np.array([0.27, 0.30, 0.22, 0.10, 0.07, 0.04])
IS_REMOTE_CHANNEL = np.array([False, True, False, True, True, False])
CARD_PRODUCTS = ("debit", "credit", "prepaid", "business", "premium")
REGION_COUNT = 6
CATEGORY_COUNT = 80
_COUNTRIES_PER_REGION = 4
_COUNTRIES = ["DE", "AT", "CH", "NL", "FR", "ES", "IT", "PT", "SE", "NO", "DK", "FI"]
_COUNTRIES += ["US", "CA", "MX", "BR", "JP", "KR", "SG", "AU", "ZA", "NG", "KE", "NA"]
# Each region has a pool of merchants, and one more pool serves all regions.
_MERCHANTS_PER_POOL = 30_000
MERCHANT_COUNT = (REGION_COUNT + 1) * _MERCHANTS_PER_POOL


@dataclass(frozen=True, slots=True)
class Market:
    """What all banks share: the merchants, and how the traits are correlated."""

    merchant_ids: pa.Array
    merchant_categories: Indices
    merchant_countries: Indices
    category_codes: Indices
    category_amount_shifts: Array
    trait_mixing: Array
    region_shifts: Array


@dataclass(frozen=True, slots=True)
class Customers:
    """How one bank's transactions differ from those of the others."""

    region: int
    trait_shifts: Array
    channel_shares: Array
    product_shares: Array
    null_rates: Array


@dataclass(frozen=True, slots=True)
class Transactions:
    """A batch of transactions before they are recorded. `traits` is [TRAIT_COUNT, n]."""

    traits: Array
    merchants: Indices
    categories: Indices
    channels: Indices
    products: Indices

    def take_rows(self, indices: Indices) -> "Transactions":
        """Return the transactions at `indices`."""
        return Transactions(*(getattr(self, field.name).take(indices, axis=-1) for field in fields(self)))


def create_market(rng: np.random.Generator) -> Market:
    """Draw the merchants and the correlation of the traits."""
    pools = np.arange(MERCHANT_COUNT) // _MERCHANTS_PER_POOL
    regions = np.where(pools < REGION_COUNT, pools, rng.integers(REGION_COUNT, size=MERCHANT_COUNT))
    mixing = np.eye(TRAIT_COUNT) + rng.normal(0, 0.12, (TRAIT_COUNT, TRAIT_COUNT))
    return Market(
        merchant_ids=pa.array(
            [f"m{value:08x}" for value in rng.choice(1 << 32, MERCHANT_COUNT, replace=False)]
        ),
        merchant_categories=_draw_zipf(rng, CATEGORY_COUNT, MERCHANT_COUNT),
        merchant_countries=regions * _COUNTRIES_PER_REGION
        + _draw_zipf(rng, _COUNTRIES_PER_REGION, MERCHANT_COUNT),
        category_codes=3000 + rng.choice(6000, CATEGORY_COUNT, replace=False),
        category_amount_shifts=rng.normal(0, 0.4, CATEGORY_COUNT),
        trait_mixing=mixing / np.linalg.norm(mixing, axis=1, keepdims=True),
        region_shifts=rng.normal(0, 0.25, (REGION_COUNT, TRAIT_COUNT)),
    )


def create_customers(rng: np.random.Generator, market: Market) -> Customers:
    """Draw one bank's region, customer mix and data gaps."""
    region = int(rng.integers(REGION_COUNT))
    null_rates = rng.beta(0.5, 20, TRAIT_COUNT)
    null_rates[[AMOUNT_TRAIT, HOUR_TRAIT]] = 0
    if rng.random() < 0.2:
        null_rates[SCHEMA.numeric.index("network_risk_score")] = 1
    return Customers(
        region=region,
        trait_shifts=market.region_shifts[region] + rng.normal(0, 0.25, TRAIT_COUNT),
        channel_shares=rng.dirichlet(20 * CHANNEL_SHARES),
        product_shares=rng.dirichlet([6, 4, 1, 1, 1]),
        null_rates=null_rates,
    )


def draw_transactions(
    rng: np.random.Generator, market: Market, customers: Customers, count: int
) -> Transactions:
    """Draw `count` transactions of one bank."""
    channels = rng.choice(len(CHANNELS), count, p=customers.channel_shares)
    pools = np.where(
        rng.random(count) < 0.1 + 0.4 * IS_REMOTE_CHANNEL[channels], REGION_COUNT, customers.region
    )
    pools = np.where(rng.random(count) < 0.03, rng.integers(REGION_COUNT, size=count), pools)
    merchants = pools * _MERCHANTS_PER_POOL + _draw_zipf(rng, _MERCHANTS_PER_POOL, count)
    categories = market.merchant_categories[merchants]
    traits = market.trait_mixing @ rng.standard_normal((TRAIT_COUNT, count))
    traits += customers.trait_shifts[:, None]
    traits[AMOUNT_TRAIT] += market.category_amount_shifts[categories]
    products = rng.choice(len(CARD_PRODUCTS), count, p=customers.product_shares)
    return Transactions(traits, merchants, categories, channels, products)


def record_columns(
    market: Market, transactions: Transactions, is_missing: NDArray[np.bool_]
) -> dict[str, pa.Array]:
    """Return the feature columns of `SCHEMA`: skewed, rounded and partly null views of the traits."""
    is_null = is_missing.copy()
    is_remote = IS_REMOTE_CHANNEL[transactions.channels]
    is_null[SCHEMA.numeric.index("distance_km")] |= is_remote
    is_null[SCHEMA.numeric.index("device_age_days")] |= ~is_remote
    numbers = zip(SCHEMA.numeric, _convert_traits(transactions.traits), is_null, strict=True)
    return {name: pa.array(values, mask=mask) for name, values, mask in numbers} | {
        "merchant_id": market.merchant_ids.take(transactions.merchants),
        "merchant_category": pa.array(market.category_codes[transactions.categories], pa.int32()),
        "country": pa.array(_COUNTRIES).take(market.merchant_countries[transactions.merchants]),
        "card_product": pa.array(CARD_PRODUCTS).take(transactions.products),
        "channel": pa.array(CHANNELS).take(transactions.channels),
    }


def _convert_traits(traits: Array) -> list[NDArray[np.number]]:
    """Return the columns `SCHEMA.numeric`, in order."""
    amount, hour, account, balance, distance, gap, count, ratio, declines, device, risk, age = traits
    return [
        np.exp(3.5 + 1.1 * amount + 0.08 * np.maximum(amount, 0) ** 2).round(2),
        ((14 + 4.5 * hour) % 24).astype(np.int32),
        np.exp(6.8 + 0.9 * account).clip(max=20_000).astype(np.int32),
        (900 * np.sinh(0.8 + 1.3 * balance)).astype(np.int64),
        np.exp(2 + 1.6 * distance).clip(max=20_000).round(1).astype(np.float32),
        np.exp(9.5 + 1.7 * gap).astype(np.int64),
        np.exp(0.9 + 0.8 * count).astype(np.int32),
        np.exp(0.8 * ratio).round(2).astype(np.float32),
        np.exp(-0.9 + 1.1 * declines).astype(np.int32),
        np.exp(4.8 + 1.3 * device).astype(np.int32),
        (100 / (1 + np.exp(1.5 - 1.1 * risk))).astype(np.int32),
        (44 + 14 * age).clip(18, 99).astype(np.int32),
    ]


def _draw_zipf(rng: np.random.Generator, value_count: int, count: int) -> Indices:
    """Draw indices below `value_count`, with probability about proportional to 1 / (index + 1)."""
    return ((value_count + 1.0) ** rng.random(count)).astype(np.int64) - 1
