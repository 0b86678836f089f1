import pytest

from fallowmere.generator import GeneratorSettings, generate_data
from tests.support.consortium import Consortium


@pytest.fixture(scope="session")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("runs") / "data"
    generate_data(
        directory, GeneratorSettings(bank_count=3, min_rows=500, trusted_rows=300, test_frauds=1), 1
    )
    return directory


@pytest.fixture
def consortium(tmp_path, data_directory):
    with Consortium(tmp_path, data_directory) as consortium:
        yield consortium
