"""Keeps results that depend only on a bank's rows and its scaling, for as long as its `BankData` exists."""

from collections.abc import Callable, Hashable
from functools import wraps
from typing import Concatenate, ParamSpec, TypeVar
from weakref import WeakKeyDictionary

from fallowmere.data.bank import BankData

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def cache_per_bank(
    function: Callable[Concatenate[BankData, _Arguments], _Result],
) -> Callable[Concatenate[BankData, _Arguments], _Result]:
    """Return `function` with a cache. Its result must not refer to the bank, and no caller may modify it."""
    results: WeakKeyDictionary[BankData, dict[Hashable, _Result]] = WeakKeyDictionary()

    @wraps(function)
    def get_result(bank: BankData, /, *arguments: _Arguments.args, **keywords: _Arguments.kwargs) -> _Result:
        bank_results, key = results.setdefault(bank, {}), (arguments, tuple(keywords.items()))
        if key not in bank_results:
            bank_results[key] = function(bank, *arguments, **keywords)
        return bank_results[key]

    return get_result
