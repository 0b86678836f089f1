"""A bank's round: local steps on the three sequences along a variance-reduced direction.

With D the bank's direction, c its mean over the bank's previous round, m the server's estimate of the
consortium's direction, and P the server's inverse curvature:

    correction = options.correction * (m - c), or 0 unless the bank contributed to the previous round
    local step:  z <- z - step * P (D(z; batch) + correction)
    upload:      mean over the steps of D, plus direction_momentum * correction
    server:      m <- mean of the uploads

So m_t = mean_i [D_i(z_t) + b (m_(t-1) - D_i(z_(t-1)))]: the STORM recursion (Cutkosky and Orabona, 2019)
over rounds, with a cached D_i(z_(t-1)) as in FedMSA (Tarzanagh et al., 2023). The local steps follow m rather
than the bank's own direction, which removes their drift. Uploads are whitened, so that the preconditioner
does not amplify their quantization error.
"""

import math
from functools import reduce

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.bounds import EncoderBounds
from fallowmere.bilevel.default.census import (
    COUNT,
    compute_size_factor,
    report_count,
    report_plain_count,
    report_summand,
)
from fallowmere.bilevel.default.curvature import Basis, create_segments, is_refresh_round, measure_moments
from fallowmere.bilevel.default.monitor import report_scores
from fallowmere.bilevel.default.objective import (
    FIFTH_REVISION,
    FOURTH_REVISION,
    SECOND_REVISION,
    Directions,
    Objective,
    ObjectiveSource,
    RoundContext,
    WhiteningKernels,
)
from fallowmere.bilevel.default.outliers import DISAGREEMENT, report_disagreement
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import (
    PRIOR_DIRECTION,
    VALIDATION,
    WEIGHTING_DIRECTION,
    PrivateState,
    View,
)
from fallowmere.bilevel.default.stopping import report_loss
from fallowmere.bilevel.default.tables import NORM_LIMIT_SHARE, create_table_upload
from fallowmere.bilevel.optimizers import clip_in_place
from fallowmere.bilevel.problem import Arrays, Vector


def create_round_context(
    settings: Settings, view: View, tables: Arrays, inner: Arrays, revision: int
) -> RoundContext:
    """Return the context of a round on `view`. `inner` is `RoundContext.private`."""
    return RoundContext(
        settings.head,
        settings.local_steps,
        settings.options,
        tables,
        view.weighting,
        view.private_prior.offset_means,
        view.private_prior.head_precision,
        inner,
        revision,
        median_disagreement=view.median_disagreement,
    )


def run_local_steps(
    settings: Settings,
    view: View,
    tables: Arrays,
    private: PrivateState,
    source: ObjectiveSource,
    rng: np.random.Generator,
    revision: int,
    bounds: EncoderBounds,
    is_masked: bool = False,
) -> tuple[Segments, PrivateState]:
    """Return the upload and the next private state."""
    options, step_count, layout = (
        settings.options,
        settings.local_steps,
        settings.get_layout(view.block_sizes),
    )
    is_fresh = private.round == view.round - 1 and private.direction.size == view.point.size
    point = view.point.copy()
    blocks = layout.split_blocks(point)
    context = create_round_context(settings, view, tables, private.inner if is_fresh else {}, revision)
    objective = source.create_objective(blocks, context, rng)
    upload: Segments = report_scores(objective.score_held_out(blocks), rng)
    reported_loss = (
        private.validation_loss if is_fresh and private.data_version == objective.data_version else None
    )
    upload[VALIDATION], loss = report_loss(objective.compute_validation_loss(blocks), reported_loss)

    basis = Basis.unpack(layout, view.whiteners)
    whitening, transposed = (
        source.create_whitening(basis) if isinstance(source, WhiteningKernels) else (basis, basis.transpose())
    )
    # The correction and its two parts are whitened.
    share = np.float32(options.correction * is_fresh)
    consortium_part = share * view.direction
    own_part = share * whitening.multiply(private.direction) if share else np.zeros_like(point)
    correction, total = consortium_part - own_part, np.zeros_like(point)
    whitened, steps = [], []
    for batch_index in range(step_count):
        step = objective.compute_directions(blocks, batch_index)
        steps.append(step._replace(dense={}))
        total += (direction := layout.join_blocks(step.dense))
        whitened.append(whitening.multiply(direction))
        if batch_index < step_count - 1:  # No batch reads the last point.
            local_step = transposed.multiply(whitened[-1] + correction)
            local_step *= np.float32(view.local_step / step_count)
            point -= clip_in_place(local_step, view.local_radius / math.sqrt(step_count))
            point[:] = bounds.project_point(layout, point)
        for name, private_step in step.private_steps.items():
            objective.private[name] -= private_step

    vote, weight = report_disagreement(objective.disagreement, view.median_disagreement)
    if (objective.trusted_disagreement or 0) > (objective.disagreement or 0):
        # If most banks' trusted rows contradict the model, the median rises until they count again.
        vote = report_disagreement(objective.trusted_disagreement, view.median_disagreement)[0]
    mean, momentum = total / np.float32(step_count), np.float32(options.direction_momentum)
    count = objective.total_example_count
    size_factor = compute_size_factor(count, view.full_weight_count or 0)
    whitened_mean: Vector = reduce(np.add, whitened) / np.float32(step_count)
    estimate: Vector = (
        np.float32(size_factor) * (whitened_mean - momentum * own_part) + momentum * consortium_part
    )
    upload |= {
        **create_segments(layout, weight * estimate),
        **_summarize_tables(settings, objective, steps, size_factor * weight, revision),
        WEIGHTING_DIRECTION: weight * np.mean([step.weighting for step in steps], axis=0),
        PRIOR_DIRECTION: weight * objective.prior_direction,
        DISAGREEMENT: vote,
        VALIDATION: weight * upload[VALIDATION],
    }
    if is_masked or revision <= FIFTH_REVISION:
        upload |= report_count(count, rng if is_masked else objective.secret_seed, private.round < 0)
        if revision > FOURTH_REVISION:
            upload[COUNT] = report_summand(weight * count, rng.spawn(1)[0]) if is_masked else create_scalar(0)
    else:
        upload |= report_plain_count(count, weight, objective.secret_seed, private.round < 0)
    if is_refresh_round(view.round):
        upload |= measure_moments(layout, whitened, view.norms, weight)
    return upload, PrivateState(view.round, objective.data_version, loss, mean, objective.private)


def _summarize_tables(
    settings: Settings, objective: Objective, steps: list[Directions], weight: float, revision: int
) -> Segments:
    """Return each table's upload. A row's curvature is the empirical Fisher information of the batches."""
    uploads, max_norm = {}, math.inf
    if revision > SECOND_REVISION:
        max_norm = NORM_LIMIT_SHARE * math.sqrt(settings.max_example_count)
    for name, indices in objective.table_rows.items():
        gradients = np.stack([step.tables[name] for step in steps])
        scale = np.float32(math.sqrt(objective.example_count) / len(steps) ** 2)
        curvatures = scale * np.einsum("kwr,kwr->r", gradients, gradients)
        uploads[name] = create_table_upload(
            settings.structure.tables[name],
            indices,
            weight * gradients.mean(axis=0).T,
            weight * curvatures,
            max_norm,
        )
    return uploads
