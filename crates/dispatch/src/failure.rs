//! Why a task failed, in a form that survives DataFusion's operators and the network.

use std::error::Error;
use std::io;

use datafusion_common::DataFusionError;
use serde::{Deserialize, Serialize};
use understudy_placement::{NodeId, WorkerId};
use understudy_transaction::TransactionError;
use understudy_values::{SqlError, SqlState};

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Failure {
    /// The worker is dead or silent, or has forgotten the task.
    #[error("{0} does not answer")]
    Lost(WorkerId),
    /// The worker is alive, but its copy of a slice is stale or damaged, or it has not heard the
    /// gateway.
    #[error("{1}")]
    Refused(WorkerId, TransactionError),
    /// The worker's disk is too full for a temporary file, or fails or damages one. Or the worker
    /// can open no file.
    #[error("{1}")]
    CannotSpill(WorkerId, SqlError),
    /// A temporary file at the gateway is not as it was written. Another attempt writes another.
    #[error("{0}")]
    DamagedAtGateway(#[source] SqlError),
    /// The worker has not been sent a cached broadcast, or no longer keeps it.
    #[error("a worker lacks a cached broadcast")]
    BroadcastMissing,
    /// The worker was sent only the name of a plan's template, and does not have it.
    #[error("a worker lacks the template of a plan")]
    TemplateMissing,
    /// Materialized rows were lost with the worker that held them. No task can make up for that:
    /// they would come out differently, so all that has read them must run again too.
    #[error("{0} does not answer, and held intermediate rows")]
    MaterializationLost(WorkerId),
    #[error(transparent)]
    Transaction(TransactionError),
    #[error(transparent)]
    Sql(SqlError),
    /// The plan was chosen for far fewer rows than are reaching one node.
    #[error("a query has many more rows than its plan was made for")]
    Underestimated,
}

impl Failure {
    /// The worker without which another try may succeed.
    pub fn failed_worker(&self) -> Option<WorkerId> {
        match self {
            Failure::Lost(worker)
            | Failure::Refused(worker, _)
            | Failure::CannotSpill(worker, _) => Some(*worker),
            Failure::DamagedAtGateway(_)
            | Failure::BroadcastMissing
            | Failure::TemplateMissing
            | Failure::MaterializationLost(_)
            | Failure::Transaction(_)
            | Failure::Sql(_)
            | Failure::Underestimated => None,
        }
    }

    /// Whether a disk is full or failing, and no other copy can stand in for it.
    pub fn is_of_disk(&self) -> bool {
        let states = [SqlState::DISK_FULL, SqlState::IO_ERROR];
        matches!(self, Failure::Sql(error) if states.contains(&error.state))
    }

    /// An error in reading `worker`'s own copy of a slice.
    pub fn reading(worker: WorkerId, error: TransactionError) -> Failure {
        if error.try_other_copy() {
            Failure::Refused(worker, error)
        } else {
            Failure::Transaction(error)
        }
    }

    /// An error of a bulk writer on `node`. The gateway can read it, so it was silent only for a
    /// while, or only to that worker.
    pub fn writing(node: NodeId, error: TransactionError) -> Failure {
        match (node, &error) {
            (NodeId::Worker(worker), TransactionError::GatewayUnreachable(_)) => {
                Failure::Refused(worker, error)
            }
            _ => Failure::Transaction(error),
        }
    }

    pub fn internal(message: impl std::fmt::Display) -> Failure {
        Failure::Sql(SqlError::internal(message))
    }
}

impl From<Failure> for DataFusionError {
    fn from(failure: Failure) -> DataFusionError {
        DataFusionError::External(Box::new(failure))
    }
}

impl From<DataFusionError> for Failure {
    fn from(error: DataFusionError) -> Failure {
        let outermost: &(dyn Error + 'static) = &error;
        std::iter::successors(Some(outermost), |&error| error.source())
            .find_map(|error| match error.downcast_ref::<io::Error>() {
                // Its `source` skips the error that it wraps.
                Some(error) => error.get_ref()?.downcast_ref::<Failure>(),
                None => error.downcast_ref::<Failure>(),
            })
            .cloned()
            .unwrap_or_else(|| Failure::Sql(SqlError::from(&error)))
    }
}

impl From<Failure> for SqlError {
    fn from(failure: Failure) -> SqlError {
        match failure {
            Failure::Lost(_) | Failure::MaterializationLost(_) => {
                SqlState::SYSTEM_ERROR.error(failure.to_string())
            }
            Failure::Refused(_, error) | Failure::Transaction(error) => {
                SqlState::new(error.sqlstate()).error(error.to_string())
            }
            Failure::BroadcastMissing | Failure::TemplateMissing | Failure::Underestimated => {
                SqlError::internal(failure)
            }
            Failure::CannotSpill(_, error)
            | Failure::DamagedAtGateway(error)
            | Failure::Sql(error) => error,
        }
    }
}
