import sys

import pytest

from fallowmere.codec import compiled_kernels, kernels


@pytest.fixture(params=[kernels, compiled_kernels], ids=["numpy", "compiled"])
def each_kernel_module(request, monkeypatch):
    monkeypatch.setitem(sys.modules, compiled_kernels.__name__, request.param)
